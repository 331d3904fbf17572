package record_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A replica may send any true part of the log with its true proof. A part passes
// only if it has the whole batch, so no member can be made to miss its ballot.
func TestOnlyARangeWithTheWholeBatchPasses(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	box := record.NewBox(federationtest.New(federationtest.Flat(20, 20)).Manifest, 0, 0)
	for _, run := range []shuffle.RunID{{2}, {4}, {6}} {
		box.Issue(record.Batch{Run: run, Polynomial: shuffle.NewPolynomial([]shuffle.Tag{{1}, {2}, {3}})})
		for range 3 {
			box.AddPlain(&record.Ballot{Run: run, Token: sig.Random(random)})
		}
	}
	log := box.Seal()
	bundle, _ := log.Tile(tlog.Tile{H: record.TileHeight, L: record.EntryLevel, W: 12})
	ballotsOnly := must.Get(record.SplitEntries(bundle, 12))

	for _, entries := range [][][]byte{ballotsOnly, append(slices.Clone(ballotsOnly), record.RequestEntry(&federation.Request{}, false))} {
		var leaves []merkle.Hash
		for _, entry := range entries {
			leaves = append(leaves, merkle.LeafHash(entry))
		}
		tree, size := merkle.New(leaves), len(entries)
		seal := &record.Seal{Size: uint64(size), Root: tree.Root()}
		for number := range 7 { // the odd runs are not in the log
			run, from, to := shuffle.RunID{byte(number + 1)}, number/2*4, (number+1)/2*4
			for first := range size {
				for end := first; end <= size; end++ {
					_, err := record.NewRange(seal, run, first, entries[first:end], tree.AppendRangeProof(nil, first, end))
					if whole := first <= max(from-1, 0) && end >= min(to+1, size); whole != (err == nil) {
						t.Fatalf("run %d is entries %d up to %d of %d, and %d up to %d gave: %v", run[0], from, to, size, first, end, err)
					}
				}
			}
		}
		holed := slices.Delete(slices.Clone(entries), 6, 7)
		if _, err := record.NewRange(seal, shuffle.RunID{4}, 0, holed, tree.AppendRangeProof(nil, 0, size-1)); err == nil {
			t.Error("a range passed with a ballot taken out")
		}
	}
}
