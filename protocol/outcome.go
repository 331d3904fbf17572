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
	// PurposeHold is a replica's, on a spare's name: "my log holds this run for good".
	PurposeHold sig.Purpose = "hold"
	// PurposeUnopened is a relay's, on a spare's name: "it has no key for me".
	PurposeUnopened sig.Purpose = "unopened"
	// PurposeCountersign is a relay's, on the body of a void: "no relay that I can
	// reach will give this run's key, unless the run's own relay has lied".
	PurposeCountersign sig.Purpose = "countersign"
)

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
	// RelayLied is what the statement says. It is set by OpenVoid.
	RelayLied bool
	// By is nil only when voting has closed, and no other vector could be sent.
	By *shuffle.RelaySignature
}

// VoidBody returns what replicas sign, with record.PurposeOutcome, to call a run void.
func VoidBody(run shuffle.RunID) []byte {
	return (&record.Outcome{Run: run, Kind: record.Void}).Encode()
}

// FalseSpareBody is what replicas sign in place of VoidBody for a held run, once
// their own log has proved that its relay lied.
func FalseSpareBody(run shuffle.RunID) []byte {
	return (&record.Outcome{Run: run, Kind: record.FalseSpare}).Encode()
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
	v.RelayLied = bytes.Equal(v.Statement.Body, FalseSpareBody(run))
	if v.Statement.Office != office || !v.RelayLied && !bytes.Equal(v.Statement.Body, VoidBody(run)) {
		return Void{}, errors.New("the void of another run")
	}
	if v.By != nil {
		if err := v.By.Check(m, office, PurposeCountersign, v.Statement.Body, memo); err != nil {
			return Void{}, err
		}
	}
	return v, m.CheckMajority(record.PurposeOutcome, v.Statement, memo)
}
