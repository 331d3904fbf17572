package line

import (
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/run"
	"referendum/internal/timing"
	"referendum/protocol"
)

// freeStrikes is how many runs a voter may leave unfinished without a delay.
const freeStrikes = 2

// A past is what the leader remembers of a voter who was in a run and has to join again.
type past struct {
	strikes   int           // runs left unfinished
	cuts      int           // those of them in which it was too slow
	struck    time.Time     // when it last left one
	door      int           // at which it did
	notBefore time.Duration // the end of the delay that the strikes have earned
	rerun     bool          // its last run came to nothing through no fault of its own
}

func (l *Line) pastOf(v *voter) *past {
	if l.pasts[v.index] == nil {
		l.pasts[v.index] = new(past)
	}
	return l.pasts[v.index]
}

// unreliable reports whether a voter has left so many runs unfinished that nobody waits for it.
func (l *Line) unreliable(v *voter) bool {
	p := l.pasts[v.index]
	return p != nil && p.strikes > freeStrikes
}

// strike notes that a voter did not finish a run. Silence proves nothing, so it
// earns only a delay that doubles, and more time to answer in the next run.
func (l *Line) strike(v *voter, cut bool) {
	p := l.pastOf(v)
	p.strikes, p.struck, p.door = p.strikes+1, l.now(), v.door
	l.desertions.dropped++
	if cut {
		p.cuts++
	}
	if over := p.strikes - freeStrikes; over > 0 {
		p.notBefore = l.Host.Now() + min(timing.RetryAfter<<min(over-1, 6), timing.LongWait)
	}
}

// arrive takes a join from a door.
func (l *Line) arrive(at stay, a *door.Arrival) {
	v := &voter{
		stay: at, index: a.Voter, request: a.Request(l.manifest), lanes: a.Lanes & l.office.Lanes(), offer: &a.Offer, unsure: a.Unsure,
		asked: time.UnixMilli(a.Ticket.Asked), began: time.UnixMilli(a.Began), joined: l.Host.Now(), since: l.now().Add(-a.Waited),
		pace: run.Pace{RoundTrip: min(max(a.RoundTrip, 0), timing.Slowest), Work: min(a.Work, timing.Slowest)},
	}
	l.hearRoundTrip(a.RoundTrip)
	if l.seen.Bit(v.index) == 0 {
		l.hearNewcomer(v, a.Waited)
	}
	if l.calm() {
		v.since = latest(v.since, l.now().Add(-timing.Grace)) // or any voter could make every batch a short one
	}
	if p := l.pasts[v.index]; p == nil {
		v.doubt = timing.Doubt
	} else {
		if v.began.Before(p.struck) {
			l.desertions.back++ // it was only late
			if p.cuts > 0 && p.door == at.door && l.calm() {
				l.desertions.wasLate()
			}
		}
		p.struck = time.Time{}
		v.rerun, p.rerun = p.rerun, false
		if p.strikes > 0 {
			v.since = l.now() // or with one long wait it could start batch after batch early
		}
		if p.cuts > 0 {
			v.pace.Extra = timing.Leeway << min(p.cuts-1, 5)
		}
	}
	l.stays[at], l.stale = v, true
	l.giveUpEarlier(v)
	// Anyone can name an earlier term, so only a voter's first join of this one is owed a rerun for it.
	v.rerun = v.rerun || a.Term > 0 && a.Term < l.Runs.Term && l.seen.Bit(v.index) == 0
	l.admit(v)
}

// giveUpEarlier takes a device out of a run that still lacks its answer, if it has come
// back on a new connection. When a door goes silent its voters notice first, so neither
// they nor the rest of their batch wait for the step to run out.
func (l *Line) giveUpEarlier(v *voter) {
	earlier := l.present[v.index]
	if earlier == nil || earlier.state != seated || earlier.request == v.request || v.asked.After(earlier.asked) {
		return // it is the same join by another door, or a device that came later
	}
	l.dismiss(earlier, protocol.Refusal{Code: protocol.Superseded, RetryAfter: timing.RetryAfter})
	if !earlier.bound {
		l.become(earlier, gone)
	}
}

// readmit queues those of some voters who are still connected, or has them join again if
// they have made no next offer.
func (l *Line) readmit(voters []*voter) {
	var unoffered []*voter
	for _, v := range voters {
		switch {
		case !l.connected(v):
			l.become(v, gone)
		case v.offer == nil:
			unoffered = append(unoffered, v)
		default:
			l.become(v, joining)
			l.admit(v)
		}
	}
	l.restart(unoffered)
	l.stale = true
}

// admit puts a voter in the line, or refuses it.
func (l *Line) admit(v *voter) {
	if l.recall(v) {
		return
	}
	now, earlier := l.now(), l.present[v.index]
	l.keepHours(now)
	if refusal := l.screen(v, earlier); refusal.Code != 0 {
		l.dismiss(v, refusal)
		return
	}
	if !l.narrow(v, now) {
		return
	}
	if earlier != nil && l.present[v.index] == earlier {
		// The earlier connection may be dead, so the newer one gets the place.
		l.dismiss(earlier, protocol.Refusal{Code: protocol.Superseded, RetryAfter: timing.RetryAfter})
		v.since = earliest(v.since, earlier.since)
	}
	if l.seen.Bit(v.index) == 0 {
		// Only once, or one voter could pass for a rush and so end the hold-back. One who
		// comes back, to a gathering or to a new leader, is no new arrival either.
		l.seen.SetBit(&l.seen, v.index, 1)
		l.policy.forecast.observe(v.asked)
	}
	l.become(v, waiting)
	if l.calendar.quiet {
		l.tellWait(v) // at once, before the voter puts the phone away
	}
}

// screen returns the refusal that a voter has earned whatever its lanes, if any.
func (l *Line) screen(v, earlier *voter) protocol.Refusal {
	switch p := l.pasts[v.index]; {
	case l.Box.Cheated(v.index):
		return protocol.Refusal{Code: protocol.Blamed}
	case earlier != nil && earlier.request == v.request:
		// One join has come by two doors, and its voter keeps the one that answered first.
		return protocol.Refusal{Code: protocol.Reserved}
	case earlier != nil && earlier.state == seated:
		return protocol.Refusal{Code: protocol.Reserved, RetryAfter: timing.RetryAfter}
	case p != nil && p.notBefore > l.Host.Now():
		return protocol.Refusal{Code: protocol.Backoff, RetryAfter: p.notBefore - l.Host.Now()}
	case earlier == nil && !v.rerun && l.queue.len() >= MaxWaiting:
		l.disturb(l.Host.Now() - timing.RetryAfter) // the office must not close while those whom it turned away are coming back
		return protocol.Refusal{Code: protocol.Overloaded, RetryAfter: timing.RetryAfter}
	}
	return protocol.Refusal{}
}
