package fleet

import (
	"context"
	"fmt"
	"sync"

	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/officials/failure"
	"referendum/record"
)

// declare plays the parent's officials, who record an office as failed in every
// closed referendum whose slot is still empty.
func (f *Fleet) declare(ctx context.Context, office int) {
	parent := f.Manifest.Offices[office].Parent
	if parent < 0 || f.Plan.Auditor(office) != f.Machine {
		return
	}
	var declaring sync.WaitGroup
	for _, referendum := range f.Manifest.Offices[parent].Referenda {
		if f.Plan.Scenario.Referenda[referendum].Closes > f.Clock.Now() {
			continue
		}
		declaration, err := f.signDeclaration(referendum, office)
		if err != nil {
			f.Problem(fmt.Errorf("declaring %s failed: %w", f.Manifest.Offices[office].ID, err))
			continue
		}
		declaring.Go(func() { f.handIn(ctx, declaration) })
	}
	declaring.Wait()
}

func (f *Fleet) signDeclaration(referendum, office int) (*record.Declaration, error) {
	declaration, err := record.NewDeclaration(f.Manifest, referendum, office, "The rehearsal's scenario records this office as failed.")
	if err != nil {
		return nil, err
	}
	for _, key := range plan.Officials(f.Manifest.Offices[f.Manifest.Offices[office].Parent].ID) {
		if err := declaration.Sign(f.Manifest, &key); err != nil {
			return nil, err
		}
	}
	return declaration, nil
}

// handIn repeats a declaration until something fills its slot. The parent may
// have faults of its own, so an error is only a reason to try again.
func (f *Fleet) handIn(ctx context.Context, d *record.Declaration) {
	const pause = 0.25 // seconds
	for {
		_, err := failure.Submit(ctx, f.Manifest, f.client, d)
		if err == nil || !f.Clock.Await(ctx.Done(), f.Clock.Now()+pause) {
			return
		}
	}
}
