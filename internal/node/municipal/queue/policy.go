package queue

import (
	"time"

	"referendum/federation"
)

// nextSoon is a wait for the next batch that is not worth sparing a rerun's last members.
const nextSoon = 300 * time.Millisecond

// Needed returns the fewest voters with which a batch starts before last call.
func (q *Queue[V]) Needed() int { return q.losses.cover(q.mixing.Floor) }

// Promises reports whether so many more voters would very likely get a batch by last call.
func (q *Queue[V]) Promises(lanes Lanes, more int, now time.Time, absent int) bool {
	return q.length+more+q.forecast.atLeast(now, -q.PastLastCall(lanes, now), absent) >= q.Needed()
}

// final returns when the last batch of those who asked in time is due.
func (q *Queue[V]) final(lastCall time.Time) time.Time {
	if lastCall.After(q.settled) {
		return lastCall.Add(q.timetable.grace)
	}
	return lastCall
}

// due returns when a voter has waited long enough to start a short batch. After
// last call, patience shrinks to half the grace.
func (q *Queue[V]) due(lastCall time.Time, t *Ticket[V]) time.Time {
	if t.Since.After(lastCall) {
		return t.Since.Add(min(q.mixing.Patience, q.timetable.grace/2))
	}
	return earlier(t.Since.Add(q.mixing.Patience), lastCall)
}

// shortBatchDue returns when the party may start though it is no full batch.
func (q *Queue[V]) shortBatchDue(p *party[V], lastCall time.Time) time.Time {
	due := q.due(lastCall, p.oldest)
	if q.gathering.IsZero() {
		return due
	}
	// Nobody is waited for so long that those who are here could no longer finish.
	return later(due, earlier(q.gathering, p.lastStart))
}

// take returns how many of a party of so many start now, or else when to look again.
func (q *Queue[V]) take(l *line[V], p *party[V], waiting int, now time.Time, absent int) (int, time.Time) {
	need := q.Needed()
	if waiting < q.mixing.Floor {
		return 0, time.Time{}
	}
	lastCall, full := q.timetable.LastCall(l.lanes), max(q.mixing.Batch, need)
	if due := q.shortBatchDue(p, lastCall); waiting < full && now.Before(due) {
		return 0, due
	}
	if due := earlier(q.reunion, p.lastStart); now.Before(q.reunion) && now.Before(due) && float64(waiting)+q.forecast.rate(now)*nextSoon.Seconds() < float64(2*full) {
		return 0, due
	}
	final := q.final(lastCall)
	if !now.Before(final) {
		return evenShare(waiting, full, need), time.Time{}
	}
	reserve := max(need-q.forecast.atLeast(now, lastCall.Sub(now), absent), 0)
	if _, guessed := q.forecast.expected(now, lastCall.Sub(now), absent); guessed && reserve > 0 && waiting >= 2*need {
		reserve = need // the line can spare a whole final batch, which needs nobody else to come
	}
	// To split a line that has been held until this close to last call would
	// save its oldest little time, and halve the crowd that hides them.
	keepWhole := l.held && reserve > 0 && waiting < full && lastCall.Sub(now) < q.mixing.Patience && p.slow == 0
	if take := min(full, waiting-reserve); take >= need && !keepWhole {
		if take+reserve == waiting && !now.Before(lastCall) {
			p.quickestLast() // a run is as slow as its slowest, so they make up for the wait
		}
		return take, time.Time{}
	}
	// If the whole roll has come, waiting helps nobody.
	if waiting <= federation.MaxBatch && (absent == 0 || q.worthHurrying(p, lastCall, now)) {
		return waiting, time.Time{}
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
