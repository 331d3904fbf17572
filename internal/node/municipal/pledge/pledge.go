// Package pledge decides what one replica signs about runs, so that no run is both
// read and run again. It runs in host turns.
//
// A replica signs only what its own applied log says. That is not enough against
// a leader who gives its followers different logs, so two more rules hold:
//
//   - A replica that has pledged to a relay never signs that run's hold.
//   - A follower signs a hold only after the replica that collects it has, and keeps
//     both signatures. They are its proof when it refuses to pledge.
//
// Pledges and proofs are kept in memory only.
package pledge

import (
	"bytes"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// maxPledges bounds the runs that are pledged and not void in this replica's log.
// Each takes a majority's void, so only a replica that lags or is lied to has any.
const maxPledges = 1 << 16

// A Book holds one replica's pledges.
type Book struct {
	signer  *federation.Signer
	box     *ballotbox.Box
	pledged map[shuffle.RunID]bool
	holds   map[shuffle.RunID]federation.Statement // each with two signatures or more
}

// NewBook returns the book of a replica that has pledged nothing.
func NewBook(signer *federation.Signer, box *ballotbox.Box) *Book {
	return &Book{signer, box, map[shuffle.RunID]bool{}, map[shuffle.RunID]federation.Statement{}}
}

// MaySign reports whether the replica is free to sign a run's hold.
func (b *Book) MaySign(run shuffle.RunID) bool { return !b.pledged[run] }

// Signed keeps the statement of a hold that this replica and others have signed.
func (b *Book) Signed(run shuffle.RunID, hold federation.Statement) { b.holds[run] = hold }

// Vouch reports whether the replica signs a body that another has signed and asks it to.
func (b *Book) Vouch(purpose sig.Purpose, body []byte, by federation.ReplicaSignature) bool {
	switch purpose {
	case protocol.PurposeHold:
		return b.second(body, by)
	case record.PurposeReceipt:
		id, err := record.RunOfBundle(body)
		run := b.box.Run(id)
		return err == nil && run.Stage == ballotbox.Issued && bytes.Equal(run.Bundle.Body(), body)
	case record.PurposeOutcome:
		outcome, err := record.ParseOutcome(body)
		return err == nil && outcome.Kind == record.Void && b.box.Run(outcome.Run).Stage == ballotbox.Void
	}
	return false
}

func (b *Book) second(body []byte, by federation.ReplicaSignature) bool {
	var id shuffle.RunID
	copy(id[:], body)
	hold := federation.Statement{Office: b.signer.ID().Office, Body: body, Signatures: []federation.ReplicaSignature{by}}
	if run := b.box.Run(id); run.Stage != ballotbox.Held || !b.MaySign(id) ||
		!bytes.Equal(protocol.HoldBody(&run.Mixed, by.Replica), body) || b.signer.Manifest().CheckSigned(protocol.PurposeHold, hold, nil) != nil {
		return false
	}
	hold.Signatures = append(hold.Signatures, b.signer.Statement(protocol.PurposeHold, body).Signatures...)
	b.Signed(id, hold)
	return true
}

// Ask answers a relay's protocol.TopicAskPledge. It reports false if there is no answer.
func (b *Book) Ask(d protocol.Dispatch) (protocol.Dispatch, bool) {
	answer := protocol.Dispatch{Topic: protocol.TopicPledged, Run: d.Run}
	if b.box.Run(d.Run).Stage == ballotbox.Void {
		return answer, true
	}
	if hold, signed := b.holds[d.Run]; signed {
		answer.Topic, answer.Body = protocol.TopicHeld, hold.Append(nil)
		return answer, true
	}
	// Without the majority's void, a relay could have every replica pledge, and so stop a held run.
	if _, err := protocol.OpenVoid(b.signer.Manifest(), b.signer.ID().Office, d.Run, d.Body, nil); err != nil || len(b.pledged) == maxPledges {
		return answer, false
	}
	b.pledged[d.Run] = true
	return answer, true
}
