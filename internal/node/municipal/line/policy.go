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
// and enough wait to stay above the floor after dropouts. Near last call the policy
// holds back a cushion: as many voters as the final batch may lack.
type policy struct {
	mixing   federation.Mixing
	forecast forecast
	losses   losses
	regather time.Time // many voters are on their way back, so no short batch starts before it
	held     bool      // a batch was due, and has waited for more voters
}

func newPolicy(mixing federation.Mixing) policy { return policy{mixing: mixing, losses: newLosses()} }

// A party is the waiting voters who want one lane, with that lane's times.
type party struct {
	waiting int
	reruns  int // those of them, at the front, who are owed a rerun
	oldest  time.Time
	// scattered says that more may be on their way back from a fault.
	scattered bool
	// gathering is the end of the one for which voters are coming now, or zero.
	gathering time.Time

	absent   int // voters on the roll who have neither a token nor a join
	lastCall time.Time
	closes   time.Time
	final    bool // that has passed, and all who asked by then have joined
	// cushionFor is the next last call of any lane that has waiting voters and is not final, or zero.
	cushionFor time.Time
}

// needed returns the fewest voters with which a batch starts before last call.
func (p *policy) needed() int { return p.losses.cover(p.mixing.Floor) }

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
	if v.reruns == 0 {
		due = latest(due, latest(p.due(v.oldest, v.lastCall), v.gathering))
	}
	switch {
	case v.waiting < full && now.Before(due):
		return 0, due
	case v.final && v.waiting < need && v.reruns == 0 && v.oldest.After(v.lastCall) && now.Before(v.closes.Add(-timing.Grace)):
		return 0, v.closes.Add(-timing.Grace) // latecomers have time to wait for a batch that a dropout will not void
	case v.final && v.waiting < full && p.joinsNext(v, now):
		return 0, v.closes.Add(-timing.Grace)
	case v.final:
		return p.evenShare(v.waiting, full, need), time.Time{}
	case v.reruns >= need && !now.Before(due) && !v.scattered:
		return p.evenShare(v.reruns, full, need), time.Time{} // by themselves, since a newcomer may jam them again
	}
	left := v.cushionFor.Sub(now)
	if !v.gathering.IsZero() {
		left = 0 // nobody is expected after it, so a full batch must leave enough behind for another
	}
	coming := p.forecast.atLeast(now, left, v.absent)
	cushion := max(need-coming, 0)
	if _, guessed := p.forecast.expected(now, left, v.absent); guessed && cushion > 0 && v.waiting >= 2*need {
		cushion = need // the line can spare a whole final batch, which needs nobody else to come
	}
	if coming == 0 && left >= p.mixing.Patience {
		cushion += p.mixing.Floor / 3 // they have long to wait, and nobody will make up for those who leave
	}
	// To split a line that has been held until this close to last call would
	// save its oldest little time, and halve the crowd that hides them.
	keepWhole := p.held && cushion > 0 && v.waiting < full && left < p.mixing.Patience
	if take := min(full, v.waiting-cushion); take >= need && !keepWhole {
		return take, time.Time{}
	}
	if v.absent == 0 && v.waiting <= p.mixing.Largest {
		return v.waiting, time.Time{} // the whole roll has come, so waiting helps nobody
	}
	p.held = true
	return 0, time.Time{}
}

// joinsNext reports whether a final batch should wait for that of another lane, whose last call
// comes before its own closing time. Too few may come between the two to make a batch.
func (p *policy) joinsNext(v party, now time.Time) bool {
	latest := v.closes.Add(-timing.Grace)
	return !v.cushionFor.IsZero() && v.cushionFor.Before(latest) && now.Before(latest) &&
		p.forecast.atLeast(now, v.cushionFor.Sub(now), v.absent) < p.mixing.Floor
}

// evenShare splits voters into batches of like size, so that none is left with too
// few. It would rather exceed a full batch than do that, but never the largest.
func (p *policy) evenShare(waiting, full, need int) int {
	parts := max(min((waiting+full-1)/full, waiting/need), 1)
	largest := p.mixing.Largest
	parts = max(parts, min((waiting+largest-1)/largest, waiting/p.mixing.Floor))
	return min((waiting+parts-1)/parts, largest)
}
