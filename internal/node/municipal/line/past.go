package line

import (
	"cmp"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/run"
	"referendum/internal/timing"
	"referendum/protocol"
)

// freeStrikes is how many runs a voter may leave unfinished without a delay.
const freeStrikes = 2

// A past is what the leader remembers of a voter who was in a run and has to join again.
type past struct {
	strikes   int                   // runs left unfinished
	delays    int                   // that it has been given in full
	extra     time.Duration         // the time that it has shown to need for an answer, beyond its pace
	exchange  time.Duration         // what the bytes of the last run that it was too slow for take on a thin line
	cut       *cut                  // the last run that it was too slow for, until it is back
	voids     int                   // runs that it has answered and the office has given up, since it was last served
	doubts    *federation.ReplicaID // the relay that last called deposits of such a run spoilt
	accuser   *federation.ReplicaID // one that said so of its own
	notBefore time.Duration         // the end of the delay that the strikes have earned
	rerun     bool                  // its last run came to nothing through no fault of its own
}

// A cut is the loss of a voter who was still awaited when a run went on.
type cut struct {
	invited time.Duration
	at      time.Time
	door    int
}

// lateness is for how many more seats every run waits out a lost packet.
type lateness int

// Each voter who was merely late earns that for so many seats, up to a limit. One run
// in some forty then goes without, and shows whether packets are still being lost.
const leniency, mostLeniency = 2000, 4000

func (n *lateness) seen() { *n = min(*n+leniency, mostLeniency) }

// allows takes the seats of a run, and reports whether that is to wait.
func (n *lateness) allows(seats int) bool {
	before := *n
	*n = max(before-lateness(seats), 0)
	return before > 0
}

func (l *Line) pastOf(v *voter) *past {
	if l.pasts[v.index] == nil {
		l.pasts[v.index] = new(past)
	}
	return l.pasts[v.index]
}

// unreliable reports whether a voter has left so many runs or lodgements unfinished that nobody waits for it.
func (l *Line) unreliable(v *voter) bool {
	p := l.pasts[v.index]
	return p != nil && p.strikes > freeStrikes || l.lodgers.asks[v.index] > freeAsks
}

// strike notes that a voter did not finish a run. Silence proves nothing, so it
// earns only a delay that doubles, and more time to answer in the next run.
func (l *Line) strike(v *voter, tooSlow bool) {
	p := l.pastOf(v)
	p.strikes++
	if !tooSlow && v.bound && p.accuser != nil {
		p.strikes = max(p.strikes, freeStrikes+1) // a second relay could not open its deposit, so no run is repeated for it
	}
	if tooSlow {
		p.cut, p.extra = &cut{v.batch.began, l.now(), v.door}, min(max(2*p.extra, timing.Leeway), timing.Slowest)
		p.exchange = l.thinExchange(v.batch)
	}
	if p.strikes > freeStrikes {
		p.notBefore = l.Host.Now() + l.nextDelay(p, v.lanes)
	}
}

// nextDelay doubles a voter's delay, but leaves it time to be back by last call. A delay that is cut short
// does not count as a doubling, or the quick runs before last call would earn one that lasts far beyond the close.
func (l *Line) nextDelay(p *past, lanes federation.Lanes) time.Duration {
	delay := min(timing.RetryAfter<<min(p.delays, 6), timing.LongWait)
	if ahead := lanes &^ l.hours.called; ahead != 0 {
		if most := l.firstLastCall(ahead).Sub(l.now()) / 2; delay > most {
			return most
		}
	}
	p.delays++
	return delay
}

// noteEnd notes how the run that a voter has answered ended. The count goes by credential, since a join may be replaced.
func (l *Line) noteEnd(v *voter, e run.Ended) {
	if p := l.pasts[v.index]; p != nil && !e.Void {
		p.voids, p.doubts, p.accuser = 0, nil, nil
	} else if v.batch.abandoned || e.Doubted != nil || e.Void && l.manifest.Mixing.Lodging {
		p = l.pastOf(v)
		p.voids, p.doubts = p.voids+1, cmp.Or(e.Doubted, p.doubts)
		if slices.Contains(e.Accused, v.position) {
			p.accuser = e.Doubted
		}
	}
}

// voids returns the most runs that the office has given up for any member of a batch.
func (l *Line) voids(b *batch) (most int) {
	for _, v := range b.voters {
		if p := l.pasts[v.index]; p != nil && v.batch == b {
			most = max(most, p.voids)
		}
	}
	return most
}

// delay returns how much longer a voter's strikes keep it out of the line.
func (l *Line) delay(v *voter) time.Duration {
	if p := l.pasts[v.index]; p != nil {
		return max(p.notBefore-l.Host.Now(), 0)
	}
	return 0
}

// remember gives a new join what its credential's past has earned.
func (l *Line) remember(v *voter) {
	p := l.pasts[v.index]
	if p == nil {
		return
	}
	if c := p.cut; c != nil && v.began.Before(c.at) && c.door == v.door {
		// It was only late. This join came behind its answer, and so shows how long that took.
		took := l.Host.Now() - c.invited - v.pace.RoundTrip
		p.extra = min(max(p.extra, took+took/4-v.pace.Allowed()), timing.Slowest)
		if l.calm() {
			l.lateness.seen()
		}
	}
	extra := p.extra
	if l.unreliable(v) {
		// Its delay ends each connection, and with it what a late join has shown of its line. So it
		// is taken to have the thinnest, with a quarter more for the packets' headers and a larger batch.
		extra = max(extra, min(p.exchange+p.exchange/4, 2*timing.Slowest-v.pace.Allowed()))
	}
	p.cut, v.pace.Extra = nil, extra
	v.rerun, p.rerun = p.rerun, false
	if p.strikes > 0 {
		v.since = l.now() // or with one long wait it could start batch after batch early
	}
}

// giveUpEarlier takes a device out of a run that still lacks its answer, if it has come
// back on a new connection. When a door goes silent its voters notice first, so neither
// they nor the rest of their batch wait for the step to run out.
func (l *Line) giveUpEarlier(v *voter) {
	earlier := l.present[v.index]
	if earlier == nil || earlier.state != seated || earlier.request == v.request || v.asked.After(earlier.asked) {
		return // it is the same join by another door, or a device that came later
	}
	answering := !earlier.bound && l.connected(earlier) && l.Host.Now() < earlier.batch.began+earlier.pace.Allowed()+timing.Resent
	if answering && !v.asked.Equal(earlier.asked) {
		return // it is another device, since it has another ticket
	}
	l.dismiss(earlier, protocol.Refusal{Code: protocol.Superseded, RetryAfter: timing.RetryAfter})
	if !earlier.bound {
		earlier.batch.wanting.add(earlier.lanes, -1)
		l.strike(earlier, false) // or one voter could leave run after run in this way, and always be waited for
		l.become(earlier, gone)
	}
}
