package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/shutting"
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
//
// Trouble that begins soon after last call may have hidden such a sign. Later trouble meets a punctual voter only if earlier trouble
// has delayed her, and then that is the sign. But a full door may have held her for long.
func (l *Line) mayHaveKeptOut(lastCall time.Time) bool {
	if !l.troubles.known || !l.troubles.silent.IsZero() || l.hadStragglerSince(lastCall) {
		return true
	}
	signs := slices.DeleteFunc(l.withFaint(l.account(lastCall.Add(-timing.LongWait)), lastCall), func(i shutting.Interruption) bool {
		return i.From > timing.LongWait && i.Cause != shutting.Full
	})
	return l.ruleFor(lastCall).Judge(signs).MadeUp > timing.Hearing
}
