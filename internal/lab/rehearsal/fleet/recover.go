package fleet

import (
	"context"
	"errors"
	"sync"
	"time"

	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/officials/recovery"
)

// recoverSums plays the officials of an office's first holder, who mix and decrypt from a backup
// each sum that it has closed and not sealed. They keep trying until it has sealed them all.
func (f *Fleet) recoverSums(ctx context.Context, office int) {
	const pause = 0.25 // seconds
	const patience = 30 * time.Second
	if f.Plan.Auditor(office) != f.Machine || !f.Manifest.Offices[office].Municipal() {
		return
	}
	backup := plan.Secrets(f.Manifest.Offices[f.Manifest.Holders(office)[0]].ID, 0)
	var recovering sync.WaitGroup
	for _, referendum := range f.Manifest.Offices[office].Referenda {
		recovering.Go(func() {
			for {
				found, err := recovery.Examine(ctx, f.client, office, referendum)
				if err == nil && found.List != nil {
					found.Closing, err = found.Mix(ctx, f.client, backup, patience)
				}
				if err == nil {
					_, err = found.Recover(ctx, f.client, backup)
				}
				if err == nil || errors.Is(err, recovery.ErrSealed) || !f.Clock.Await(ctx.Done(), f.Clock.Now()+pause) {
					return
				}
			}
		})
	}
	recovering.Wait()
}
