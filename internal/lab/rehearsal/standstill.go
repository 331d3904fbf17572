package rehearsal

import (
	"context"
	"fmt"
)

// playStandstill stops all replicas and voters for a while, as the host of a virtual machine may.
// It is no fault in the history, so the checker excuses nothing for it.
func (r *run) playStandstill(ctx context.Context) {
	span := r.Scenario.Standstill
	if span == nil || !r.Clock.Await(ctx.Done(), span[0]) {
		return
	}
	r.pauseVoters(true)
	defer r.pauseVoters(false)
	r.Fleet.StandStill(ctx, span[1])
}

func (r *run) pauseVoters(paused bool) {
	for _, process := range r.voters {
		if err := process.SetPaused(paused); err != nil {
			r.problem(fmt.Errorf("the standstill of the voters: %w", err))
		}
	}
}
