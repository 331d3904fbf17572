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
// and enough wait to stay above the floor after dropouts.
type policy struct {
	mixing federation.Mixing
	losses losses
}

func newPolicy(mixing federation.Mixing) policy { return policy{mixing: mixing, losses: newLosses()} }

// needed returns the fewest voters with which a batch starts.
func (p *policy) needed() int { return p.losses.cover(p.mixing.Floor) }

// due returns when a voter has waited long enough to start a short batch.
func (p *policy) due(since, lastCall time.Time) time.Time {
	if since.After(lastCall) {
		return since.Add(min(p.mixing.Patience, timing.Grace/2)) // few come so late, and none is worth a long wait
	}
	return earliest(since.Add(p.mixing.Patience), lastCall)
}

// evenShare splits voters into batches of like size, so that none is left with too
// few. It would rather exceed a full batch than do that, but never the largest.
func (p *policy) evenShare(waiting, full, need int) int {
	parts := max(min((waiting+full-1)/full, waiting/need), 1)
	largest := p.mixing.Largest
	parts = max(parts, min((waiting+largest-1)/largest, waiting/p.mixing.Floor))
	return min((waiting+parts-1)/parts, largest)
}
