package queue

import (
	"time"

	"referendum/federation"
)

// final returns when the last batch of those who asked in time is due.
func (q *Queue[V]) final(lastCall time.Time) time.Time {
	if lastCall.After(q.settled) {
		return lastCall.Add(q.timetable.grace)
	}
	return lastCall
}

// due returns when a voter has waited long enough to start a short batch. After
// last call, patience shrinks to half the grace.
func (q *Queue[V]) due(lanes Lanes, t *Ticket[V]) time.Time {
	lastCall := q.timetable.LastCall(lanes)
	if t.Since.After(lastCall) {
		return t.Since.Add(min(q.mixing.Patience, q.timetable.grace/2))
	}
	due := earlier(t.Since.Add(q.mixing.Patience), q.final(lastCall))
	if t.slow() { // the final batch may be too late for them
		due = earlier(due, lastCall.Add(q.mixing.LastCall-t.Takes-maxRunTime))
	}
	return due
}

// take returns how many of the ready voters start now, or else when to look
// again.
func (q *Queue[V]) take(l *line[V], ready []*Ticket[V], now time.Time, absent int) (int, time.Time) {
	waiting, need := len(ready), q.Needed()
	if waiting < q.mixing.Floor {
		return 0, time.Time{}
	}
	full := max(q.mixing.Batch, need)
	for _, due := range []time.Time{q.due(l.lanes, ready[0]), q.gathering} {
		if waiting < full && now.Before(due) {
			return 0, due
		}
	}
	lastCall := q.timetable.LastCall(l.lanes)
	final := q.final(lastCall)
	if !now.Before(final) {
		return evenShare(waiting, full, need), time.Time{}
	}
	coming := q.forecast.atLeast(now, lastCall.Sub(now), absent)
	reserve := max(need-coming, 0)
	// To split a line that has been held until this close to last call would
	// save its oldest little time, and halve the crowd that hides them.
	keepWhole := l.held && reserve > 0 && waiting < full && lastCall.Sub(now) < q.mixing.Patience
	if take := min(full, waiting-reserve); take >= need && (!keepWhole || ready[0].slow()) {
		return take, time.Time{}
	}
	if absent == 0 && waiting <= federation.MaxBatch {
		return waiting, time.Time{} // the whole roll has come, so waiting helps nobody
	}
	l.held = true
	return 0, final
}

// evenShare splits the last voters into batches of like size, so that none is
// left with too few. It would rather exceed a full batch than do that.
func evenShare(waiting, full, need int) int {
	parts := max(min((waiting+full-1)/full, waiting/need), 1)
	return min((waiting+parts-1)/parts, federation.MaxBatch)
}
