package line

import (
	"time"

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
	if v.began.Before(p.struck) {
		l.desertions.back++ // it was only late
		if p.cuts > 0 && p.door == v.door && l.calm() {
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
