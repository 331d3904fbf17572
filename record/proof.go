package record

import (
	"bytes"
	"fmt"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// An Inclusion puts a ballot in its office's sealed log.
type Inclusion struct {
	Ballot Ballot
	Index  int
	Path   merkle.Proof
}

// Append appends the ballot, its index and its path.
func (in *Inclusion) Append(b []byte) []byte {
	return merkle.AppendProof(wire.AppendU32(in.Ballot.Append(b), in.Index), in.Path)
}

// ReadInclusion reads what Append wrote.
func ReadInclusion(r *wire.Reader) Inclusion {
	return Inclusion{Ballot: ReadBallot(r), Index: r.U32(), Path: merkle.ReadProof(r)}
}

// Check verifies that the ballot is in the log that a checked seal describes.
func (in *Inclusion) Check(seal *Seal) error {
	if len(seal.Slots) > 0 || in.Ballot.Referendum != seal.Referendum ||
		merkle.Check(in.Path, int(seal.Size), seal.Root, in.Index, in.Ballot.leaf()) != nil {
		return fmt.Errorf("the ballot is %w in the sealed log", ErrNotIncluded)
	}
	return nil
}

// A Proof follows a ballot upward. It verifies against the manifest alone.
type Proof struct {
	Inclusion
	// Seals starts with that of the ballot's office, and goes on with its
	// ancestors'. It may skip only to a seal that has a gap over the office.
	Seals []federation.Statement
	// Amendments are those that the seals' signatures may need, as [federation.Manifest.Amend] takes them, or nil.
	Amendments []byte
}

// Encode encodes the proof.
func (p *Proof) Encode() []byte {
	b := wire.AppendList(p.Append([]byte{version}), p.Seals, func(b []byte, s federation.Statement) []byte { return s.Append(b) })
	if len(p.Amendments) == 0 {
		return b
	}
	return wire.AppendBytes(b, p.Amendments)
}

// ParseProof decodes what Encode made. It checks nothing but the form.
func ParseProof(b []byte) (*Proof, error) {
	return parse("proof", b, func(r *wire.Reader) *Proof {
		r.Version(version)
		p := &Proof{Inclusion: ReadInclusion(r), Seals: wire.ReadList(r, federation.MaxDepth, federation.ReadStatement)}
		if r.Len() == 0 {
			return p
		}
		if p.Amendments = r.Bytes(federation.MaxAmendmentsBytes); len(p.Amendments) == 0 {
			r.Fail("its amendments are empty")
		}
		return p
	})
}

// A Chain is how far up an office's sealed log was counted.
type Chain struct {
	// Seals are those that count it, from the office's own upward.
	Seals []*SignedSeal
	// Final says that the last of them is the district's total.
	Final bool
	// Gap, if not nil, is the office recorded as failed that keeps the log out
	// of every total above. A chain that is neither final nor has a gap only
	// lacks the later seals.
	Gap *Gap
}

// Check verifies the whole proof, and has the manifest learn its amendments. The memo may be nil.
func (p *Proof) Check(m *federation.Manifest, memo *sig.Memo) (Chain, error) {
	if len(p.Amendments) > 0 {
		if err := m.Amend(p.Amendments); err != nil {
			return Chain{}, malformed("%v", err)
		}
	}
	seals := make([]*SignedSeal, len(p.Seals))
	for i, statement := range p.Seals {
		// The signatures cover the manifest's hash, so they would only seem false.
		if !bytes.Contains(statement.Body, fmt.Appendf(nil, "\nmanifest %x\n", m.Hash[:])) {
			return Chain{}, malformed("the proof is from another vote than that of the manifest %s", m.Fingerprint())
		}
		var err error
		if seals[i], err = OpenSeal(m, statement, memo); err != nil {
			return Chain{}, err
		}
	}
	chain, err := CheckChain(m, seals)
	if err != nil {
		return Chain{}, err
	}
	if err := p.Inclusion.Check(seals[0].Seal); err != nil {
		return Chain{}, err
	}
	return chain, nil
}

// CheckChain verifies that opened seals, in the order of Proof.Seals, hold
// each other. Whoever checks many ballots of one office needs it only once.
func CheckChain(m *federation.Manifest, seals []*SignedSeal) (Chain, error) {
	if len(seals) == 0 {
		return Chain{}, malformed("a proof without a seal")
	}
	chain := Chain{Seals: seals[:1]}
	for i := 1; i < len(seals); i++ {
		below, above := seals[i-1], seals[i]
		gap, failed := above.GapOver(m, below.Office)
		if !failed {
			if err := above.CheckChild(m, below); err != nil {
				return Chain{}, err
			}
		} else if above.Referendum != below.Referendum {
			return Chain{}, inconsistent("the seals are of different referenda")
		}
		switch {
		case chain.Gap != nil:
		case failed:
			chain.Gap = &gap
		default:
			chain.Seals = seals[:i+1]
		}
	}
	top := chain.Seals[len(chain.Seals)-1]
	chain.Final = top.Office == m.Referenda[top.Referendum].District
	return chain, nil
}
