package record

import (
	"fmt"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/lodging"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// A LodgedReceipt is a majority's word on a lodgement. Unless it is held, the ballot is saved.
// It names the credential and no token, so only [LodgedReceipt.Ballot] tells which ballot is the voter's.
type LodgedReceipt struct {
	Standing
	Index     int
	Path      merkle.Proof
	Statement federation.Statement // of the docket's body; it names the office
	Secret    *LodgedSecret        // only in the voter's own

	ballot elgamal.Ballot // in place of the secret; see [Receipt.WithoutChoice]
}

// IsLodgedReceipt tells an encoded lodged receipt from that of a run.
func IsLodgedReceipt(encoded []byte) bool { return len(encoded) > 0 && isLodged(int(encoded[0])) }

func isLodged(kind int) bool {
	return kind == lodgedReceipt || kind == lodgedReceiptWithOrigin || kind == lodgedReceiptWithBallot
}

// Append appends the receipt, with its secret or its ballot if it has one.
func (r *LodgedReceipt) Append(b []byte) []byte {
	signed := func(kind byte) []byte {
		return r.Statement.Append(merkle.AppendProof(wire.AppendU32(r.append(append(b, kind)), r.Index), r.Path))
	}
	switch {
	case r.Secret != nil && r.Secret.Origin != nil:
		return r.Secret.appendRest(r.Secret.Origin.append(r.Secret.Secret.Append(signed(lodgedReceiptWithOrigin))))
	case r.Secret != nil:
		return r.Secret.Append(wire.AppendBool(signed(lodgedReceipt), true))
	case r.ballot != nil:
		return wire.AppendBytes(signed(lodgedReceiptWithBallot), r.ballot)
	}
	return wire.AppendBool(signed(lodgedReceipt), false)
}

// ReadLodgedReceipt reads what Append wrote. It checks no signature.
func ReadLodgedReceipt(r *wire.Reader) *LodgedReceipt {
	kind := r.VersionUpTo(lodgedReceiptWithBallot)
	if !isLodged(kind) {
		r.Fail("a receipt of kind %d is not of a lodged ballot", kind)
	}
	receipt := &LodgedReceipt{Standing: readStanding(r), Index: r.U32(), Path: merkle.ReadProof(r), Statement: federation.ReadStatement(r)}
	switch {
	case kind == lodgedReceiptWithOrigin:
		secret := ReadSecret(r)
		secret.Origin = readOrigin(r)
		receipt.Secret = readRest(r, secret)
	case kind == lodgedReceiptWithBallot:
		if receipt.ballot = r.Bytes(elgamal.BallotSize(elgamal.MaxChoices)); len(receipt.ballot) < elgamal.BallotSize(1) {
			r.Fail("a ballot of %d bytes", len(receipt.ballot))
		}
	case r.Bool():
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

// Evidence returns the receipt without its secret or ballot. That proves as much against the office.
func (r *LodgedReceipt) Evidence() *LodgedReceipt {
	evidence := *r
	evidence.Secret, evidence.ballot = nil, nil
	return &evidence
}

// Choice returns the option's position, or NoAnswer, that a checked receipt's
// deposit holds. It does not take the word of the device that voted.
func (r *LodgedReceipt) Choice(m *federation.Manifest) (int, error) {
	if r.Secret == nil {
		return 0, ErrNoSecret
	}
	if _, err := r.Secret.open(m, r.Statement.Office, r.Standing); err != nil {
		return 0, err
	}
	return r.Secret.Choice, nil
}

// Ballot returns the encrypted ballot in a checked receipt's deposit, or nil if the receipt is only evidence. The token
// would not do in its place, since whoever has the seed can make a ballot for any choice with that token.
func (r *LodgedReceipt) Ballot(m *federation.Manifest) (elgamal.Ballot, error) {
	if r.Secret == nil {
		return r.ballot, nil
	}
	return r.Secret.open(m, r.Statement.Office, r.Standing)
}

// KeptBallot returns the ballot that the receipt has in place of its secret, or nil.
func (r *LodgedReceipt) KeptBallot() elgamal.Ballot { return r.ballot }

// TakeBallot gives the receipt the [LodgedReceipt.KeptBallot] of an earlier one for the same lodgement.
func (r *LodgedReceipt) TakeBallot(earlier *LodgedReceipt) { r.ballot = earlier.ballot }

// Receipt returns it in the type that serves both ways of voting.
func (r *LodgedReceipt) Receipt() *Receipt {
	return &Receipt{Lodged: r, Cast: Cast{Ballot: Ballot{Referendum: r.Referendum}}, Statement: r.Statement}
}
