package rehearsal

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/internal/lab/rehearsal/check"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
)

// readBatches reads only the batches of this machine's voters, from an office
// that another machine audits. A city's voters run on a hundred machines, and
// its replicas could not send each of them every transcript.
func (r *run) readBatches(ctx context.Context, office int, logs *check.Logs) {
	runs, lodgers := map[shuffle.RunID]bool{}, false
	for _, w := range r.witnesses {
		if w.Office == office {
			lodgers = lodgers || w.HasLodged()
			for _, run := range w.Runs() {
				runs[run] = true
			}
		}
	}
	for _, referendum := range r.Manifest.Offices[office].Referenda {
		if !r.owes(office, referendum) {
			continue
		}
		at := check.Place{Office: office, Referendum: referendum}
		seal, err := insist(ctx, r, func() (*record.SignedSeal, error) { return r.client.Seal(ctx, office, referendum) })
		if err == nil {
			r.sighted(seal)
			wanted := slices.Collect(maps.Keys(runs))
			if lodgers { // one who has no receipt may be in any of them
				wanted = append(wanted, r.mixedBatches(seal)...)
			}
			logs.ReadInPart(at)
			err = r.readRanges(ctx, seal, wanted, logs)
		}
		if err != nil {
			r.problem(fmt.Errorf("the batches of %s could not be read: %w", r.Manifest.Offices[office].ID, err))
			return
		}
		r.audited[at] = seal
	}
}

// mixedBatches lists those of a sealed log.
func (r *run) mixedBatches(seal *record.SignedSeal) (batches []shuffle.RunID) {
	for position := 0; position < int(seal.Lodgements()); position += r.Manifest.Mixing.Batch {
		batches = append(batches, r.mixedBatch(seal, position))
	}
	return slices.Compact(batches) // the last may be larger than the others
}

// mixedBatch returns the batch of a sealed log that has a position of the pool.
func (r *run) mixedBatch(seal *record.SignedSeal, position int) shuffle.RunID {
	first, _ := lodging.CutOf(r.Manifest.Mixing, int(seal.Lodgements()), position)
	return record.PoolRun(seal.Referendum, first)
}

func (r *run) readRanges(ctx context.Context, seal *record.SignedSeal, runs []shuffle.RunID, logs *check.Logs) error {
	const atOnce = 8
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(atOnce)
	for _, run := range runs {
		reading.Go(func() error {
			batch, err := r.fetchBatch(ctx, seal, run)
			if err != nil {
				return err
			}
			return logs.AddRange(check.Place{Office: seal.Office, Referendum: seal.Referendum}, batch)
		})
	}
	return reading.Wait()
}

// fetchBatch returns a run's range of the log that a seal closes.
func (r *run) fetchBatch(ctx context.Context, seal *record.SignedSeal, run shuffle.RunID) (*record.Range, error) {
	batch, err := insist(ctx, r, func() (api.Batch, error) { return r.client.Batch(ctx, seal.Office, seal.Referendum, run) })
	if err != nil {
		return nil, err
	}
	if batch.Chain.Seals[0].Hash != seal.Hash {
		return nil, fmt.Errorf("the office proves run %v under a second seal", run)
	}
	return batch.Range, nil
}
