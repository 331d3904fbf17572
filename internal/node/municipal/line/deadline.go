package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/shutting"
	"referendum/internal/timing"
)

// This file holds voters to a firm deadline, which is a last call that the plan has named as the law's.
//
// A punctual voter who was kept out may come back on another device, which knows nothing of her first try. So an office that
// may have kept anybody out waives the deadline. It does that only for an interruption that its seal lists.

// firm returns those of some lanes whose last call is such a deadline.
func (l *Line) firm(lanes federation.Lanes) (firm federation.Lanes) {
	for lane := range lanes.All() {
		if l.manifest.Referenda[l.office.Referenda[lane]].Firm {
			firm |= federation.Lane(lane)
		}
	}
	return firm
}

// missedDeadline returns the lanes in which a voter is late for a deadline that no listed interruption waives.
// She is late if her own device says that she began after it, and the office has no earlier request of hers.
func (l *Line) missedDeadline(v *voter) (missed federation.Lanes) {
	late := v.lanes & l.hours.called &^ (l.hours.overdue | l.inTime(v) | l.calledBy(v.began.Add(-v.doubt), v.lanes))
	for lane := range l.firm(late).All() {
		lastCall := l.lastCall(lane)
		if !l.waives(l.account(lastCall.Add(-timing.LongWait)).Since(lastCall), lastCall) {
			missed |= federation.Lane(lane)
		}
	}
	return missed
}

// waives reports whether some interruptions may have kept out a voter who began by a last call. Their times count from it.
//
// Trouble that begins soon after last call may have hidden the signs of an outage. Later trouble meets a punctual voter only if
// earlier trouble has delayed her, and then that is the sign. But a full door or a waiting room may have held her for long.
func (l *Line) waives(list shutting.List, lastCall time.Time) bool {
	isLater := func(i shutting.Interruption) bool { return i.From > timing.LongWait && i.Cause != shutting.Full }
	return l.ruleFor(lastCall).Judge(slices.DeleteFunc(list, isLater)).MadeUp > timing.Hearing
}

// weighDeadline lists the faint signs, if a voter's deadline is to be waived for them. It reports false if she has
// to ask again, because the office has yet to learn whether it was interrupted.
func (l *Line) weighDeadline(v *voter) (isDecided bool) {
	t := &l.troubles
	for lane := range l.missedDeadline(v).All() {
		lastCall := l.lastCall(lane)
		switch {
		case l.waives(l.withFaint(l.account(lastCall.Add(-timing.LongWait)), lastCall), lastCall):
			for _, i := range l.evening.faint {
				l.enter("a faint sign has waived a deadline", i)
			}
		case !t.known, !t.silent.IsZero() && t.silent.Sub(lastCall) <= timing.LongWait:
			return false
		}
	}
	return true
}
