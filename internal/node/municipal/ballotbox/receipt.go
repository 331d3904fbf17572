package ballotbox

import (
	"bytes"

	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// Receipt returns the body that a replica signs for a run's receipts, or nil unless it is issued.
func (b *Box) Receipt(id shuffle.RunID) []byte {
	if run := b.Run(id); run.Stage == Issued && record.Encrypted(b.manifest) {
		return run.Bundle.Body()
	}
	return nil
}

// Says reports whether a body is this replica's [Box.Receipt] of the run that it names, or one of its dockets or cuts.
func (b *Box) Says(purpose sig.Purpose, body []byte) bool {
	switch purpose {
	case record.PurposeReceipt:
		id, err := record.RunOfBundle(body)
		return err == nil && bytes.Equal(b.Receipt(id), body)
	case record.PurposeDocket:
		return b.docketBodies[string(body)]
	case record.PurposeCut:
		return b.saysCut(body)
	}
	return false
}
