package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// This file holds voters to a firm deadline, which is a last call that the plan has named as the law's.

// missedDeadline returns the lanes whose firm deadline a voter has missed beyond doubt. Her own device says that she began
// after it, the office has no earlier request of hers, and it knows of nothing that could have kept an earlier one out.
func (l *Line) missedDeadline(v *voter) (missed federation.Lanes) {
	late := v.lanes & l.hours.called &^ (l.hours.overdue | l.inTime(v) | l.calledBy(v.began.Add(-v.doubt), v.lanes))
	for lane := range late.All() {
		if l.manifest.Referenda[l.office.Referenda[lane]].Firm && !l.mayHaveKeptOut(l.lastCall(lane)) {
			missed |= federation.Lane(lane)
		}
	}
	return missed
}

// mayHaveKeptOut reports whether there is any sign that a voter who began by some last call did not get in. Such a voter
// may come back on another device, which knows nothing of her first try. A waiting room that holds voters is an interruption too.
func (l *Line) mayHaveKeptOut(lastCall time.Time) bool {
	return !l.troubles.known || !l.troubles.silent.IsZero() || l.stragglers.count > 0 ||
		l.madeUp(l.account(lastCall.Add(-timing.LongWait)), lastCall) > timing.Hearing
}
