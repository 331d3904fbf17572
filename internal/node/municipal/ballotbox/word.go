package ballotbox

import (
	"bytes"

	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// Word returns what a replica signs about a run at its present stage. There is no
// body for a run that the log has yet to mention.
func (b *Box) Word(id shuffle.RunID) (sig.Purpose, []byte) {
	switch run := b.Run(id); {
	case run.Stage == Held:
		return protocol.PurposeHold, run.Mixed.Name()
	case run.Stage == Issued:
		return record.PurposeReceipt, run.Bundle.Body()
	case run.RelayLied:
		return record.PurposeOutcome, protocol.FalseSpareBody(id)
	// Voids of a term to come could make relays give up that term's runs in advance.
	case run.Stage == Void && id.Term() <= b.term:
		return record.PurposeOutcome, protocol.VoidBody(id)
	}
	return "", nil
}

// Says reports whether a body is this replica's [Box.Word] on the run that it names.
func (b *Box) Says(purpose sig.Purpose, body []byte) bool {
	var id shuffle.RunID
	switch purpose {
	case protocol.PurposeHold:
		copy(id[:], body)
	case record.PurposeReceipt:
		id, _ = record.RunOfBundle(body) // a body that does not parse equals no word
	case record.PurposeOutcome:
		outcome, _ := record.ParseOutcome(body)
		id = outcome.Run
	}
	own, word := b.Word(id)
	return word != nil && own == purpose && bytes.Equal(word, body)
}
