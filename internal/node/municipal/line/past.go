package line

import (
	"time"

	"referendum/internal/node/municipal/run"
	"referendum/internal/timing"
	"referendum/protocol"
)

// A past is what the leader remembers of a voter who has to join again.
type past struct {
	since   time.Time // it had been waiting, when its door went away
	strikes int       // runs left unfinished
	voids   int       // runs that came to nothing, since it was last served
	tooSlow bool      // a run has gone on without it
	hurried bool      // it has had less than its time for a lodgement
	rerun   bool      // its last run came to nothing through no fault of its own
}

func (l *Line) pastOf(v *voter) *past {
	if l.pasts[v.index] == nil {
		l.pasts[v.index] = new(past)
	}
	return l.pasts[v.index]
}

// strike notes that a voter did not finish a run. Silence proves nothing, so at worst the voter has to lodge.
func (l *Line) strike(v *voter, tooSlow bool) {
	p := l.pastOf(v)
	p.strikes++
	if tooSlow {
		p.tooSlow = true
	}
}

// noteEnd notes how a voter's run ended. The count goes by credential, since a join may be replaced.
func (l *Line) noteEnd(v *voter, e run.Ended) {
	if e.Void {
		l.pastOf(v).voids++
	} else if p := l.pasts[v.index]; p != nil {
		p.voids = 0
	}
}

// remember gives a new join what its credential's past has earned.
func (l *Line) remember(v *voter) {
	p := l.pasts[v.index]
	if p == nil {
		return
	}
	v.rerun, p.rerun = p.rerun, false
	v.since, p.since = earliest(v.since, p.since), time.Time{}
	if p.strikes > 0 {
		v.since = l.now() // or with one long wait it could start batch after batch early
	}
}

// giveUpEarlier takes a device out of a run that still lacks its answer, if it has come
// back on a new connection. When a door goes silent its voters notice first, so neither
// they nor the rest of their batch wait for the step to run out.
func (l *Line) giveUpEarlier(v *voter) {
	earlier := l.present[v.index]
	if earlier == nil || earlier.state != seated {
		return
	}
	if earlier.request == v.request || v.ticketed.After(earlier.ticketed) {
		return // it is the same join by another door, or a device that came later
	}
	answering := !earlier.bound && l.connected(earlier) && l.Host.Now() < earlier.batch.began+earlier.pace.Allowed()+timing.Resent
	if answering && !v.ticketed.Equal(earlier.ticketed) {
		return // it is another device, since it has another ticket
	}
	l.dismiss(earlier, protocol.Refusal{Code: protocol.Superseded, RetryAfter: timing.RetryAfter})
	if !earlier.bound {
		l.strike(earlier, false) // or one voter could leave run after run in this way
		l.become(earlier, gone)
	}
}
