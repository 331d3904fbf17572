package recordtest

import (
	"referendum/federation/federationtest"
	"referendum/merkle"
	"referendum/record"
)

// Stamp gives a document the stamp of a keeper office, for the office that takes it and a number of replacements.
func Stamp(f *federationtest.Federation, d *record.Document, taker, keeper, replacements int) {
	tree := merkle.New([]merkle.Hash{{1}, {2}, d.StampLeaf()})
	batch := record.StampBatch{Taker: taker, Signers: d.Signers, Replacements: replacements, Size: tree.Len(), Root: tree.Root()}
	*d = d.WithStamp(record.EncodeStamp(f.Majority(keeper, record.PurposeStamp, batch.Encode()), tree, 2))
}
