package record

import (
	"bytes"
	"fmt"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// PurposeClosing labels the replicas' signatures on the body of a closing.
const PurposeClosing sig.Purpose = "closing"

// MaxClosingSize bounds an encoded closing, signatures and all.
const MaxClosingSize = 2 << 10

// A Closing names the one sum that an office wants decrypted in a referendum, and
// the log whose ballots make it up.
type Closing struct {
	Office, Referendum int
	Keys               merkle.Hash // of the key set
	Size               uint64      // of the sealed log
	Root               merkle.Hash
	Saved              uint64 // the ballots in the sum
	Sum                elgamal.Sum

	Signatures []federation.ReplicaSignature // none until a majority has signed
}

// Body returns what the office's replicas sign.
func (c *Closing) Body() []byte {
	b := append(wire.AppendU32([]byte{version}, c.Referendum), c.Keys[:]...)
	b = append(wire.AppendU64(b, c.Size), c.Root[:]...)
	return append(wire.AppendU64(b, c.Saved), c.Sum...)
}

// Hash names the closing, whichever majority has signed it. It covers the manifest and the office.
func (c *Closing) Hash(m *federation.Manifest) merkle.Hash {
	return m.StatementDigest(PurposeClosing, c.Office, c.Body())
}

// Encode returns the closing with its signatures.
func (c *Closing) Encode() []byte {
	return federation.Statement{Office: c.Office, Body: c.Body(), Signatures: c.Signatures}.Append(nil)
}

// OpenClosing checks the form and the signatures of what Encode made. The memo may be nil.
func OpenClosing(m *federation.Manifest, encoded []byte, memo *sig.Memo) (*Closing, error) {
	s, err := parse("closing", encoded, federation.ReadStatement)
	if err != nil {
		return nil, err
	}
	return openClosing(m, s, memo)
}

func openClosing(m *federation.Manifest, s federation.Statement, memo *sig.Memo) (*Closing, error) {
	if err := m.CheckMajority(PurposeClosing, s, memo); err != nil {
		return nil, fmt.Errorf("closing: %w", err)
	}
	return parse("closing", s.Body, func(r *wire.Reader) *Closing {
		r.Version(version)
		c, office := &Closing{Office: s.Office, Referendum: r.U32(), Signatures: s.Signatures}, &m.Offices[s.Office]
		if m.Version < federation.KeysVersion || !office.Municipal() || !office.Holds(c.Referendum) {
			r.Fail("%s has no encrypted ballots in referendum number %d", office.ID, c.Referendum)
			return nil
		}
		r.Fill(c.Keys[:])
		c.Size = r.U64()
		r.Fill(c.Root[:])
		c.Saved, c.Sum = r.U64(), bytes.Clone(r.Take(elgamal.SumSize(Choices(m, c.Referendum))))
		if c.Saved == 0 || c.Saved > office.RollSize() || c.Size < c.Saved || c.Size > 2*office.RollSize()+maxOrders(m) {
			r.Fail("%d ballots in a log of %d entries, with a roll of %d", c.Saved, c.Size, office.RollSize())
		}
		return c
	})
}
