package fleet

import (
	"context"
	"time"

	"referendum/internal/lab/rehearsal/scenario"
)

func destroysAllDisks(f scenario.Fault) bool {
	return (f.Do == scenario.Wipe || f.Do == scenario.Rewind) && f.Replicas == scenario.All
}

// awaitRebuilds holds back the loss of a whole office until those that were lost before it have a leader.
// On a slow machine an office and its keeper could otherwise be lost together, and would rightly wait for an order.
func (f *Fleet) awaitRebuilds(ctx context.Context, fault scenario.Fault) {
	const patience = 60 // seconds
	if !destroysAllDisks(fault) {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, f.Clock.At(fault.At+patience))
	defer cancel()
	for number, earlier := range f.Plan.Scenario.Faults {
		if destroysAllDisks(earlier) && earlier.For != nil && earlier.At+*earlier.For < fault.At {
			for _, office := range f.Plan.Scenario.Targets(number) {
				f.awaitLeader(ctx, office)
			}
		}
	}
}

func (f *Fleet) awaitLeader(ctx context.Context, office int) {
	const pause = 0.25 // seconds
	for {
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		leader := f.askLeader(asking, office)
		cancel()
		if leader >= 0 || !f.Clock.Await(ctx.Done(), f.Clock.Now()+pause) {
			return
		}
	}
}
