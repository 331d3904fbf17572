package protocol

import (
	"bytes"
	"errors"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// What replicas and relays sign about a run.
const (
	// PurposeHold is a replica's, on a [HoldBody]: "my log holds this run for good".
	PurposeHold sig.Purpose = "hold"
	// PurposeUnopened is a relay's, on a spare's name: "it has no key for me".
	PurposeUnopened sig.Purpose = "unopened"
	// PurposeCountersign is a relay's, on the body of a void: "every replica that I
	// can reach has pledged never to sign a hold of this run".
	PurposeCountersign sig.Purpose = "countersign"
)

// HoldBody returns what replicas sign so that one of them, the collector, can get
// the key of a spare. A relay gives it to no other.
//
// The collector signs first, and so for a moment lacks the second signature with
// which it could refuse a void. If its signature served any replica, a liar could
// add its own in secret, read the batch, and then have the run voided.
func HoldBody(spare *shuffle.Mixed, collector int) []byte {
	return wire.AppendU8(spare.Name(), collector)
}

// Mixed tells a voter that its run is issued. Every member gets the same bytes.
type Mixed struct {
	shuffle.Mixed
	// Receipts is nil for a voter who is no member.
	Receipts *record.Receipts
}

// Frame encodes x.
func (x *Mixed) Frame() []byte {
	b := wire.AppendBool(x.Append([]byte{byte(KindMixed)}), x.Receipts != nil)
	if x.Receipts != nil {
		b = x.Receipts.Append(b)
	}
	return b
}

// ParseMixed decodes the body of a frame. It checks no signature.
func ParseMixed(body []byte) (*Mixed, error) {
	r := wire.NewReader(body)
	x := &Mixed{Mixed: shuffle.ReadMixed(r)}
	if r.Bool() {
		x.Receipts = record.ReadReceipts(r)
	}
	return x, r.Done()
}

// A Void is a majority's word that no ballot will come of a run.
//
// That alone does not let a voter send another vector. A lying leader is in every
// majority, and could have one follower sign the void and the other the hold. It
// would read the batch, run it again without one voter, and subtract.
type Void struct {
	Statement federation.Statement
	// By is nil only when voting has closed, and no other vector could be sent.
	By *shuffle.RelaySignature
}

// VoidBody returns what replicas sign, with record.PurposeOutcome, to call a run void.
func VoidBody(run shuffle.RunID) []byte {
	return (&record.Outcome{Run: run, Kind: record.Void}).Encode()
}

// Append appends the body of the frame.
func (v Void) Append(b []byte) []byte {
	if b = wire.AppendBool(v.Statement.Append(b), v.By != nil); v.By != nil {
		b = v.By.Append(b)
	}
	return b
}

// Frame encodes v.
func (v Void) Frame() []byte { return v.Append([]byte{byte(KindVoid)}) }

// OpenVoid decodes the body of a frame, and checks that it voids that run of that
// office. The memo may be nil.
func OpenVoid(m *federation.Manifest, office int, run shuffle.RunID, body []byte, memo *sig.Memo) (Void, error) {
	r := wire.NewReader(body)
	v := Void{Statement: federation.ReadStatement(r)}
	if r.Bool() {
		v.By = new(shuffle.ReadRelaySignature(r))
	}
	if err := r.Done(); err != nil {
		return Void{}, err
	}
	if v.Statement.Office != office || !bytes.Equal(v.Statement.Body, VoidBody(run)) {
		return Void{}, errors.New("the void of another run")
	}
	if v.By != nil {
		if err := v.By.Check(m, office, PurposeCountersign, v.Statement.Body, memo); err != nil {
			return Void{}, err
		}
	}
	return v, m.CheckMajority(record.PurposeOutcome, v.Statement, memo)
}
