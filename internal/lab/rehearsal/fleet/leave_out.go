package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"referendum/internal/lab/rehearsal/plan"
	"referendum/record"
)

// leaveOut plays the officials of each office that a keeper keeps. An office may have
// faults of its own, so they go on until it has confirmed their order.
func (f *Fleet) leaveOut(ctx context.Context, keeper int) {
	const pause = 0.25 // seconds
	var ordering sync.WaitGroup
	for office, o := range f.Manifest.Offices {
		if !slices.Contains(o.Keepers, keeper) || f.Plan.Auditor(office) != f.Machine {
			continue
		}
		ordering.Go(func() {
			for {
				if f.orderLeaveOut(ctx, office, keeper) == nil || !f.Clock.Await(ctx.Done(), f.Clock.Now()+pause) {
					return
				}
			}
		})
	}
	ordering.Wait()
}

func (f *Fleet) orderLeaveOut(ctx context.Context, office, keeper int) error {
	occasions, err := f.client.Occasions(ctx, office)
	if err != nil {
		return err
	}
	until := time.Now().Truncate(time.Second).Add(24 * time.Hour)
	order, err := record.NewLeaveOut(f.Manifest, office, record.LeaveOut{Keeper: keeper, Until: until, Occasions: occasions})
	if err != nil {
		return err
	}
	for _, key := range plan.Officials(f.Manifest.Offices[order.Signers].ID) {
		if err := order.Sign(f.Manifest, &key); err != nil {
			return err
		}
	}
	return f.client.LeaveOut(ctx, order)
}
