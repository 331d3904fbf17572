package crowd

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/record"
	"referendum/voter"
)

// stockEnds is how many seconds before the first voter can sign in the stocking stops.
const stockEnds = 0.3

// stock makes the comers' drafts in whatever time is left before the vote. Each real phone
// has a processor for that, and here they would take it from the replicas. The comers are taken
// in random order, so that those who are left to make their own are spread over the vote.
// If any are, the history is told.
func (c *Crowd) stock(ctx context.Context, comers []comer) {
	ctx, cancel := context.WithDeadline(ctx, c.clock.At(-c.scenario.Lead()-stockEnds))
	defer cancel()
	client := remote.NewClient(c.manifest, remote.ClientConfig{Patience: time.Minute, Memo: c.memo})
	defer client.Close()
	keys := make([]func() (*record.KeySet, error), len(c.manifest.Offices))
	var lackedKeys atomic.Bool
	for office := range keys {
		keys[office] = sync.OnceValues(func() (set *record.KeySet, err error) {
			err = client.Read(ctx, office, func(r api.Reader) (err error) {
				set, err = r.Keys()
				return err
			})
			if err != nil {
				lackedKeys.Store(true)
			}
			return set, err
		})
	}
	var workers sync.WaitGroup
	var taken atomic.Int64
	order := rand.Perm(len(comers))
	for range runtime.NumCPU() {
		workers.Go(func() {
			for i := int(taken.Add(1)); i <= len(order) && ctx.Err() == nil; i = int(taken.Add(1)) {
				next := &comers[order[i-1]]
				if set, err := keys[next.office](); err == nil {
					choices := c.scenario.Voter(next.office, next.Resident).Choices
					key := plan.Credential(c.manifest.Offices[next.office].ID, next.Resident).Key()
					next.stock = voter.NewStock(voter.Config{Manifest: c.manifest, Office: next.office, Key: key, Keys: set, Choices: choices, Memo: c.memo})
				}
			}
		})
	}
	workers.Wait()
	if made := int(taken.Load()); made < len(comers) {
		c.history.Write(history.Record{Stock: &history.Stock{Share: float64(made) / float64(len(comers)), LackedKeys: lackedKeys.Load()}})
	}
}
