package record

import (
	"fmt"

	"referendum/federation"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// A LodgedReceipt is a majority's word on a lodgement. Unless it is held, the ballot is saved.
// It names the credential and no token, so only its Secret tells which ballot is the voter's.
type LodgedReceipt struct {
	Standing
	Index     int
	Path      merkle.Proof
	Statement federation.Statement // of the docket's body; it names the office
	Secret    *LodgedSecret        // only in the voter's own
}

// lodgedReceipt opens a lodged receipt. It follows the versions of a run's receipt.
const lodgedReceipt = 3

// IsLodgedReceipt tells an encoded lodged receipt from that of a run.
func IsLodgedReceipt(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == lodgedReceipt }

// Append appends the receipt, with its secret if it has one.
func (r *LodgedReceipt) Append(b []byte) []byte {
	b = merkle.AppendProof(wire.AppendU32(r.append(append(b, lodgedReceipt)), r.Index), r.Path)
	b = wire.AppendBool(r.Statement.Append(b), r.Secret != nil)
	if r.Secret != nil {
		b = r.Secret.Append(b)
	}
	return b
}

// ReadLodgedReceipt reads what Append wrote. It checks no signature.
func ReadLodgedReceipt(r *wire.Reader) *LodgedReceipt {
	r.Version(lodgedReceipt)
	receipt := &LodgedReceipt{Standing: readStanding(r), Index: r.U32(), Path: merkle.ReadProof(r), Statement: federation.ReadStatement(r)}
	if r.Bool() {
		receipt.Secret = ReadLodgedSecret(r)
	}
	return receipt
}

// Encode encodes the receipt.
func (r *LodgedReceipt) Encode() []byte { return r.Append(nil) }

// ParseLodgedReceipt decodes what Encode made. It checks no signature.
func ParseLodgedReceipt(encoded []byte) (*LodgedReceipt, error) {
	return parse("receipt", encoded, ReadLodgedReceipt)
}

// Check verifies that a majority of the office in the statement signed for the standing. A voter
// must also make sure that it [LodgedReceipt.Answers] their own lodgement. The memo may be nil.
func (r *LodgedReceipt) Check(m *federation.Manifest, memo *sig.Memo) error {
	if err := checkPool(m, r.Statement.Office, r.Referendum); err != nil {
		return fmt.Errorf("receipt: %w", err)
	}
	if err := m.CheckMajority(PurposeDocket, r.Statement, memo); err != nil {
		return fmt.Errorf("receipt: %w", err)
	}
	body, err := parse("receipt", r.Statement.Body, readDocketBody)
	if err != nil {
		return err
	}
	if merkle.Check(r.Path, body.size, body.root, r.Index, r.leaf()) != nil {
		return fmt.Errorf("receipt: the lodgement is %w in the signed docket", ErrNotIncluded)
	}
	return nil
}

// checkPool makes sure that the office takes lodgements in the referendum.
func checkPool(m *federation.Manifest, office, referendum int) error {
	if err := checkHolds(m, office, referendum); err != nil {
		return err
	}
	if !m.HasPools() || !m.Offices[office].Municipal() {
		return malformed("%s takes no lodgements", m.Offices[office].ID)
	}
	return nil
}

// Answers reports whether the receipt is that of a lane's office, for a member.
func (r *LodgedReceipt) Answers(lane *lodging.Lane, member lodging.Member) bool {
	return r.Statement.Office == lane.Office() && r.Standing == NewStanding(lane, member, r.Position)
}

// Evidence returns the receipt without its secret. That proves as much against the office.
func (r *LodgedReceipt) Evidence() *LodgedReceipt {
	evidence := *r
	evidence.Secret = nil
	return &evidence
}

// Choice returns the option's position, or NoAnswer, that a checked receipt's
// deposit holds. It does not take the word of the device that voted.
func (r *LodgedReceipt) Choice(m *federation.Manifest) (int, error) {
	if r.Secret == nil {
		return 0, ErrNoSecret
	}
	if err := r.Secret.check(m, r.Statement.Office, r.Standing); err != nil {
		return 0, err
	}
	return r.Secret.Choice, nil
}

// Receipt returns it in the type that serves both ways of voting.
func (r *LodgedReceipt) Receipt() *Receipt {
	return &Receipt{Lodged: r, Cast: Cast{Ballot: Ballot{Referendum: r.Referendum}}, Statement: r.Statement}
}
