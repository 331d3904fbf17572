package record

import (
	"bytes"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// PurposeReceipt labels the replicas' signatures on a bundle's body.
const PurposeReceipt sig.Purpose = "receipt"

// A Bundle is the Merkle tree of casts that were saved together. A majority
// signs its root once, which makes a receipt for each of them.
type Bundle struct{ tree *merkle.Tree }

// NewBundle returns the bundle of the given casts. Its leaves are sorted and
// distinct, so a receipt tells nothing of the order in which casts came, and a
// relay learns nothing by sending one twice.
func NewBundle(casts []Cast) Bundle {
	leaves := make([]merkle.Hash, len(casts))
	for i := range casts {
		leaves[i] = casts[i].leaf()
	}
	slices.SortFunc(leaves, compareHashes)
	return Bundle{merkle.New(slices.Compact(leaves))}
}

func compareHashes(a, b merkle.Hash) int { return bytes.Compare(a[:], b[:]) }

// Body returns what the replicas sign.
func (b Bundle) Body() []byte {
	root := b.tree.Root()
	return append(wire.AppendU32([]byte{version}, b.tree.Len()), root[:]...)
}

// Receipt returns a cast's receipt, given the majority's statement of Body. It
// reports false if the cast is not in the bundle.
func (b Bundle) Receipt(cast Cast, signed federation.Statement) (*Receipt, bool) {
	index, found := slices.BinarySearchFunc(b.tree.Level(0), cast.leaf(), compareHashes)
	if !found {
		return nil, false
	}
	return &Receipt{Cast: cast, Index: index, Path: b.tree.Prove(index), Statement: signed}, true
}

// A Receipt is a majority's word that it holds a ballot. It shows the choice
// and the salt, so it is the voter's secret.
type Receipt struct {
	Cast      Cast
	Index     int
	Path      merkle.Proof
	Statement federation.Statement // of the bundle's body; it names the office
}

// Encode encodes the receipt.
func (r *Receipt) Encode() []byte {
	b := r.Cast.Append(append(make([]byte, 0, 768), version))
	return r.Statement.Append(merkle.AppendProof(wire.AppendU32(b, r.Index), r.Path))
}

// ParseReceipt decodes what Encode made. It checks no signature.
func ParseReceipt(b []byte) (*Receipt, error) {
	return parse("receipt", b, func(r *wire.Reader) *Receipt {
		r.Version(version)
		return &Receipt{Cast: ReadCast(r), Index: r.U32(), Path: merkle.ReadProof(r), Statement: federation.ReadStatement(r)}
	})
}

// Check verifies that a majority of the office in the statement signed for the
// cast. A voter must also compare the office and the cast with their own. The
// memo may be nil.
func (r *Receipt) Check(m *federation.Manifest, memo *sig.Memo) error {
	if err := r.Cast.CheckChoice(m, r.Statement.Office); err != nil {
		return fmt.Errorf("receipt: %w", err)
	}
	if err := m.CheckMajority(PurposeReceipt, r.Statement, memo); err != nil {
		return fmt.Errorf("receipt: %w", err)
	}
	var root merkle.Hash
	size, err := parse("receipt", r.Statement.Body, func(body *wire.Reader) int {
		body.Version(version)
		size := body.U32()
		body.Fill(root[:])
		return size
	})
	if err != nil {
		return err
	}
	if merkle.Check(r.Path, size, root, r.Index, r.Cast.leaf()) != nil {
		return fmt.Errorf("receipt: the ballot is %w in the signed bundle", ErrNotIncluded)
	}
	return nil
}
