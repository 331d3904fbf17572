package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// PurposeReceipt labels the replicas' signatures on a bundle's body.
const PurposeReceipt sig.Purpose = "receipt"

// bundleVersion is that of a bundle's body. Version 1 named no run, and 2 no members.
const bundleVersion = 3

// A Bundle is the ballots that one run saved. A majority signs the root of their
// Merkle tree once, which makes a receipt for each of them.
type Bundle struct {
	Run     shuffle.RunID
	Lanes   federation.Lanes  // those that the run issued
	Members shuffle.Positions // the positions whose ballots it should have
	// Leaves are sorted and distinct, so they tell nothing of the order of the ballots.
	Leaves []merkle.Hash
	// Earlier is empty unless a cheat has cast one of the ballots in two runs.
	Earlier []Earlier
}

// NewBundle returns the bundle of the given ballots, each as it stands in the log.
func NewBundle(run shuffle.RunID, lanes federation.Lanes, members shuffle.Positions, ballots ...Ballot) Bundle {
	covered := make([]Covered, len(ballots))
	for i := range ballots {
		covered[i] = ballots[i].Covered()
	}
	return BundleOf(run, lanes, members, covered)
}

// BundleOf is NewBundle for a caller who does not have the ballots themselves.
func BundleOf(run shuffle.RunID, lanes federation.Lanes, members shuffle.Positions, ballots []Covered) Bundle {
	leaves := make([]merkle.Hash, len(ballots))
	for i := range ballots {
		leaves[i] = ballots[i].Leaf
	}
	b := Bundle{Run: run, Lanes: lanes, Members: members, Earlier: earlierOf(run, ballots)}
	return b.With(leaves)
}

// With returns the bundle with more leaves, of ballots that stand under its own run or its earlier ones.
func (b *Bundle) With(leaves ...[]merkle.Hash) Bundle {
	all := slices.Concat(append(slices.Clip(leaves), b.Leaves)...)
	slices.SortFunc(all, compareHashes)
	return Bundle{b.Run, b.Lanes, b.Members, slices.Compact(all), b.Earlier}
}

func compareHashes(a, b merkle.Hash) int { return bytes.Compare(a[:], b[:]) }

// Body returns what the replicas sign.
func (b *Bundle) Body() []byte { return b.body(merkle.New(b.Leaves)) }

func (b *Bundle) body(tree *merkle.Tree) []byte {
	root := tree.Root()
	body := append(wire.AppendU32([]byte{bundleVersion}, tree.Len()), root[:]...)
	body = b.Members.Append(wire.AppendU32(append(body, b.Run[:]...), int(b.Lanes)))
	for _, e := range b.Earlier {
		body = appendEarlier(body, e)
	}
	return body
}

// A bundleBody is what Body encodes.
type bundleBody struct {
	size    int
	root    merkle.Hash
	run     shuffle.RunID
	lanes   federation.Lanes
	earlier []Earlier
}

func readBundleBody(r *wire.Reader) (b bundleBody) {
	version := r.VersionUpTo(bundleVersion)
	b.size = r.U32()
	r.Fill(b.root[:])
	if version >= 2 {
		r.Fill(b.run[:])
		b.lanes = federation.Lanes(r.U32())
	}
	if version >= 3 {
		shuffle.ReadPositions(r)
		for r.Len() > 0 && r.Err() == nil && len(b.earlier) < MaxEarlier {
			b.earlier = append(b.earlier, readEarlier(r))
		}
	}
	return b
}

// RunOfBundle returns the run that a bundle's body names.
func RunOfBundle(body []byte) (shuffle.RunID, error) {
	b, err := parse("bundle", body, readBundleBody)
	return b.run, err
}

// LanesOfBundle returns the run that a bundle's body names, and the lanes that it issued.
func LanesOfBundle(body []byte) (shuffle.RunID, federation.Lanes, error) {
	b, err := parse("bundle", body, readBundleBody)
	return b.run, b.lanes, err
}

// Append appends the bundle with all its leaves.
func (b *Bundle) Append(to []byte) []byte {
	to = wire.AppendU32(append(slices.Grow(to, 256+len(b.Leaves)*len(merkle.Hash{})), b.Run[:]...), int(b.Lanes))
	to = wire.AppendList(b.Members.Append(to), b.Leaves, func(to []byte, leaf merkle.Hash) []byte { return append(to, leaf[:]...) })
	return wire.AppendList(to, b.Earlier, appendEarlier)
}

// ReadBundle reads what Append wrote.
func ReadBundle(r *wire.Reader) (b Bundle) {
	r.Fill(b.Run[:])
	b.Lanes, b.Members = federation.Lanes(r.U32()), shuffle.ReadPositions(r)
	b.Leaves = wire.ReadList(r, federation.MaxLanes*federation.MaxBatch, func(r *wire.Reader) (leaf merkle.Hash) {
		r.Fill(leaf[:])
		return leaf
	})
	b.Earlier = wire.ReadList(r, MaxEarlier, readEarlier)
	return b
}

// Receipts are those of a whole run. Every member gets all of them, so that the
// office cannot tell which are whose.
type Receipts struct {
	Bundle
	Signatures []federation.ReplicaSignature // of the bundle's body

	tree      *merkle.Tree
	statement federation.Statement
}

// Append appends the bundle and the signatures.
func (r *Receipts) Append(b []byte) []byte {
	return federation.AppendSignatures(r.Bundle.Append(b), r.Signatures)
}

// ReadReceipts reads what Append wrote. It checks no signature.
func ReadReceipts(r *wire.Reader) *Receipts {
	return &Receipts{Bundle: ReadBundle(r), Signatures: federation.ReadSignatures(r)}
}

// Check verifies that a majority of an office signed for just these leaves. The memo may be nil.
func (r *Receipts) Check(m *federation.Manifest, office int, memo *sig.Memo) error {
	r.tree = merkle.New(r.Leaves)
	r.statement = federation.Statement{Office: office, Body: r.body(r.tree), Signatures: r.Signatures}
	return m.CheckMajority(PurposeReceipt, r.statement, memo)
}

// Of returns a ballot's receipt, once Check has succeeded. It reports false if the
// ballot is not in the bundle, under its own run or an earlier one.
func (r *Receipts) Of(ballot Ballot) (*Receipt, bool) {
	for _, ballot.Run = range runsOf(ballot.Run, r.Earlier, ballot.Referendum) {
		cast := Cast{Ballot: ballot}
		if index := slices.Index(r.Leaves, cast.leaf()); index >= 0 {
			return &Receipt{Cast: cast, Index: index, Path: r.tree.Prove(index), Statement: r.statement}, true
		}
	}
	return nil, false
}

// A Receipt is a majority's word that it holds a ballot. With its Secret, or with a
// plain ballot, it shows the choice.
type Receipt struct {
	Cast      Cast
	Index     int
	Path      merkle.Proof
	Statement federation.Statement // of the bundle's body; it names the office
	Secret    *Secret              // only in the voter's own

	// Lodged is the whole receipt, if the ballot was lodged. Of the other fields, only
	// Statement and the cast's referendum are then set.
	Lodged *LodgedReceipt
}

// Held reports whether this is only the word that a lodgement waits for its pool to
// reach the floor. Such a ballot is not saved yet.
func (r *Receipt) Held() bool { return r.Lodged != nil && r.Lodged.Held() }

// The first byte of an encoded receipt says which kind it is, and how it ends.
const (
	receiptWithSecret       = 2 // of a run
	lodgedReceipt           = 3 // with or without its secret
	receiptWithOrigin       = 4 // of a run, with its secret and that secret's origin
	lodgedReceiptWithOrigin = 5
	lodgedReceiptWithBallot = 6 // in place of its secret
)

// Encode encodes the receipt.
func (r *Receipt) Encode() []byte {
	if r.Lodged != nil {
		return r.Lodged.Encode()
	}
	b := r.Cast.Append(append(make([]byte, 0, 1536), version))
	b = r.Statement.Append(merkle.AppendProof(wire.AppendU32(b, r.Index), r.Path))
	switch {
	case r.Secret == nil:
		return b
	case r.Secret.Origin == nil:
		b[0] = receiptWithSecret
		return r.Secret.Append(b)
	}
	b[0] = receiptWithOrigin
	return r.Secret.Origin.append(r.Secret.Append(b))
}

// ParseReceipt decodes what Encode made. It checks no signature.
func ParseReceipt(b []byte) (*Receipt, error) {
	if IsLodgedReceipt(b) {
		return parse("receipt", b, func(r *wire.Reader) *Receipt { return ReadLodgedReceipt(r).Receipt() })
	}
	return parse("receipt", b, func(r *wire.Reader) *Receipt {
		version := r.VersionUpTo(receiptWithOrigin)
		receipt := &Receipt{Cast: ReadCast(r), Index: r.U32(), Path: merkle.ReadProof(r), Statement: federation.ReadStatement(r)}
		if version >= receiptWithSecret {
			receipt.Secret = ReadSecret(r)
		}
		if version == receiptWithOrigin {
			receipt.Secret.Origin = readOrigin(r)
		}
		return receipt
	})
}

// Evidence returns the receipt without its secret. That proves as much against the
// office, and shows nobody an encrypted ballot's choice.
func (r *Receipt) Evidence() *Receipt {
	if r.Lodged != nil {
		return r.Lodged.Evidence().Receipt()
	}
	evidence := *r
	evidence.Secret = nil
	return &evidence
}

// WithoutChoice returns a receipt that still leads to the very ballot in the total, and has no seed, check
// code or choice. Unlike evidence, a lodged one ties its credential to a ballot, so it stays private.
func (r *Receipt) WithoutChoice(m *federation.Manifest) (*Receipt, error) {
	kept := r.Evidence()
	if r.Lodged == nil {
		return kept, nil
	}
	var err error
	kept.Lodged.ballot, err = r.Lodged.Ballot(m)
	return kept, err
}

// ErrNoSecret means that a receipt is evidence, which shows no choice.
var ErrNoSecret = errors.New("the receipt does not show its choice")

// Choice returns the option's position, or NoAnswer, for which a checked receipt's
// ballot counts. It does not take the word of the device that voted.
func (r *Receipt) Choice(m *federation.Manifest) (int, error) {
	switch {
	case r.Lodged != nil:
		return r.Lodged.Choice(m)
	case r.Cast.Encrypted == "":
		return r.Cast.Plain.Choice, nil
	case r.Secret == nil:
		return 0, ErrNoSecret
	}
	return r.Secret.Open(m, r.Statement.Office, &r.Cast.Ballot)
}

// Check verifies that a majority of the office in the statement signed for the
// cast. A voter must also compare the office and the cast with their own. The
// memo may be nil.
func (r *Receipt) Check(m *federation.Manifest, memo *sig.Memo) error {
	if r.Lodged != nil {
		return r.Lodged.Check(m, memo)
	}
	if err := r.Cast.CheckForm(m, r.Statement.Office); err != nil {
		return fmt.Errorf("receipt: %w", err)
	}
	if err := m.CheckMajority(PurposeReceipt, r.Statement, memo); err != nil {
		return fmt.Errorf("receipt: %w", err)
	}
	body, err := parse("receipt", r.Statement.Body, readBundleBody)
	if err != nil {
		return err
	}
	if merkle.Check(r.Path, body.size, body.root, r.Index, merkle.LeafHash(r.Cast.Append(nil))) != nil {
		return fmt.Errorf("receipt: the ballot is %w in the signed bundle", ErrNotIncluded)
	}
	return nil
}
