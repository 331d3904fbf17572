package api

import (
	"errors"
	"sort"

	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A Batch is all that it takes to follow any ballot of one run up to the total.
type Batch struct {
	Chain *Chain        // its first seal is that of the run's office
	Range *record.Range // checked against that seal
}

// Batch returns a run's range of the office's sealed log, with the office's chain.
func (r Reader) Batch(referendum int, run shuffle.RunID) (Batch, error) {
	name := ReferendumName(r.Manifest, referendum, runName(BatchDir, run))
	return read(r, name, MaxChainSize, func(body []byte) (b Batch, err error) {
		from := wire.NewReader(body)
		if b.Chain, err = r.readChain(from, referendum); err != nil {
			return b, err
		}
		if b.Chain.Seals[0] == nil {
			return b, errors.New("the office's own seal is missing")
		}
		b.Range, err = record.OpenRange(b.Chain.Seals[0].Seal, run, from.Rest())
		return b, err
	})
}

// RangeInTiles finds a run's range by reading entry bundles, which is how an
// archive holds the log.
func (r Reader) RangeInTiles(seal *record.Seal, run shuffle.RunID) (*record.Range, error) {
	outline, err := r.Outline(seal)
	if err != nil {
		return nil, err
	}
	// The range begins in the last bundle that itself begins before the run.
	first := sort.Search(max(outline.Bundles()-1, 0), func(n int) bool {
		bundle, failure := r.Bundle(outline, n+1)
		if failure != nil {
			err = failure
		}
		return err != nil || record.CompareToRun(bundle[0], run) >= 0
	})
	if err != nil {
		return nil, err
	}
	var entries [][]byte
	end := first
	for ; end < outline.Bundles() && (end == first || record.CompareToRun(entries[len(entries)-1], run) <= 0); end++ {
		bundle, err := r.Bundle(outline, end)
		if err != nil {
			return nil, err
		}
		entries = append(entries, bundle...)
	}
	// Whatever lies beside whole bundles is made of whole bundles, so their
	// proof in the outline is also that of their entries in the log.
	return record.NewRange(seal, run, first*record.TileWidth, entries, outline.tree.AppendRangeProof(nil, first, end))
}
