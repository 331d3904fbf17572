package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// A policy decides when a batch starts and how many it takes. It has no clock, and
// knows voters only by their number.
//
// A batch starts when it is full, or when its oldest voter's patience has run out
// and enough wait to stay above the floor after dropouts. A [planner] then sees to it
// that the batch strands nobody.
type policy struct {
	mixing   federation.Mixing
	forecast forecast
	losses   losses
	opening  bool      // the office has only just got its keys, so it has had no line that could be on its way back
	regather time.Time // many voters are on their way back, so no short batch starts before it
}

func newPolicy(mixing federation.Mixing) policy { return policy{mixing: mixing, losses: newLosses()} }

// A party is the waiting voters who want one lane, with that lane's times.
type party struct {
	waiting int
	reruns  int // those of them, at the front, who are owed a rerun
	oldest  time.Time
	aside   bool // slow voters are sitting out
	// scattered says that more may be on their way back from a fault.
	scattered bool
	// returning says that some of these were kept out by it, so there are likely to be more.
	returning bool
	// gathering is the end of the one for which voters are coming now, or zero.
	gathering time.Time
	// expected says that voters have been sent home for one, which may be too few by themselves.
	expected bool

	absent   int // voters on the roll who have neither a token nor a join
	lastCall time.Time
	closes   time.Time
	final    bool // that has passed, and all who asked by then have joined
	// latecomers says that it is final, and that none of them asked by then.
	latecomers bool
	// filling is until when more are likely to join a final batch that time has forced, or zero.
	filling time.Time
}

// needed returns the fewest voters with which a batch starts before last call.
func (p *policy) needed() int { return p.losses.cover(p.mixing.Floor) }

// reserve returns how many a run leaves behind, unless it leaves nobody. They may have long
// to wait, and nobody need come to make up for those who leave.
func (p *policy) reserve() int { return p.needed() + p.mixing.Floor/3 }

// mayEmpty reports whether a run may take a whole party before its last call: if nobody else
// can come, or another batch very likely will. So large a share of those who come want its lane.
func (p *policy) mayEmpty(v party, share float64, now time.Time) bool {
	if v.absent == 0 {
		return true
	}
	// The forecast knows nothing of those who are late for a gathering, or on their way back.
	return v.gathering.IsZero() && !v.expected && !v.returning && share*float64(p.forecast.atLeast(now, v.lastCall.Sub(now), v.absent)) >= float64(p.needed())
}

// due returns when a voter has waited long enough to start a short batch.
func (p *policy) due(since, lastCall time.Time) time.Time {
	if since.After(lastCall) {
		return since.Add(min(p.mixing.Patience, timing.Grace/2)) // few come so late, and none is worth a long wait
	}
	return earliest(since.Add(p.mixing.Patience), lastCall)
}

// take returns how many of a party start now. If none do, it returns when to ask
// again should nobody come or go, or the zero time.
func (p *policy) take(v party, now time.Time) (int, time.Time) {
	if v.waiting < p.mixing.Floor {
		return 0, time.Time{}
	}
	need := p.needed()
	full, due := max(p.mixing.Batch, need), p.regather
	if v.final {
		due = time.Time{} // it has waited for those who were expected, or can wait no more
	}
	if v.reruns == 0 {
		due = latest(due, latest(p.due(v.oldest, v.lastCall), v.gathering))
	}
	enough := full
	if v.aside {
		enough += p.reserve() // to stay behind with the slow
	}
	switch {
	case v.waiting < enough && now.Before(due):
		return 0, due
	case v.latecomers && v.waiting < need && v.reruns == 0 && now.Before(v.closes.Add(-timing.Grace)):
		return 0, v.closes.Add(-timing.Grace) // they have time to wait for a batch that a dropout will not void
	case v.waiting < need && now.Before(v.filling):
		return 0, v.filling // one dropout would void it, and there may be no time for another
	case v.final:
		return p.evenShare(v.waiting, full, need), time.Time{}
	case v.reruns >= need && !now.Before(due) && !v.scattered:
		return p.evenShare(v.reruns, full, need), time.Time{} // by themselves, since a newcomer may jam them again
	case v.waiting < full && v.lastCall.Sub(now) < p.mixing.Patience && !p.mayEmpty(v, 1, now):
		return 0, time.Time{} // to split it now would save its oldest little time, and halve the crowd that hides them
	case v.waiting >= need || v.absent == 0: // if the whole roll has come, waiting helps nobody
		return min(full, v.waiting), time.Time{}
	}
	return 0, time.Time{}
}

// evenShare splits voters into batches of like size, so that none is left with too
// few. It would rather exceed a full batch than do that, but never the largest.
func (p *policy) evenShare(waiting, full, need int) int {
	parts := max(min((waiting+full-1)/full, waiting/need), 1)
	largest := p.mixing.Largest
	parts = max(parts, min((waiting+largest-1)/largest, waiting/p.mixing.Floor))
	return min((waiting+parts-1)/parts, largest)
}
