package ballotbox

import (
	"bytes"
	"slices"

	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// Bundle returns that of an issued run.
func (b *Box) Bundle(id shuffle.RunID) record.Bundle {
	var leaves [][]merkle.Hash
	bundle := b.Run(id).bundle
	for lane := range bundle.Lanes.All() {
		leaves = append(leaves, b.lanes[lane].Leaves(id))
	}
	return bundle.With(leaves...)
}

// Receipt returns the body that a replica signs for a run's receipts, or nil unless it is issued. Nobody may change it.
func (b *Box) Receipt(id shuffle.RunID) []byte {
	if b.Run(id).Stage != Issued {
		return nil
	}
	run := b.runs[id]
	if run.receipt == nil || !record.Encrypted(b.manifest) { // plain ballots may follow their run
		run.receipt = slices.Clip(new(b.Bundle(id)).Body())
	}
	return run.receipt
}

// Says reports whether a body is this replica's [Box.Receipt] of the run that it names, or one of its dockets or cuts.
func (b *Box) Says(purpose sig.Purpose, body []byte) bool {
	switch purpose {
	case record.PurposeReceipt:
		id, err := record.RunOfBundle(body)
		return err == nil && bytes.Equal(b.Receipt(id), body)
	case record.PurposeDocket:
		return b.dockets.has(body)
	case record.PurposeCut:
		return b.saysCut(body)
	}
	return false
}
