package shuffle

import (
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// An Answer is all that a member says in a run. Signing it spends the member's
// entitlement in each of its lanes that the run issues.
type Answer struct {
	Run      RunID
	Position int
	commitments
	Lanes     federation.Lanes // those in which the member has a token; it has zeros in the rest
	Vector    []byte           // padded
	Contents  sig.Digest       // of the deposit, before it was sealed
	Deposit   []byte
	Signature sig.Signature
}

// ParseAnswer decodes an answer, which goes on using body. It checks neither the
// signature nor the sizes.
func ParseAnswer(body []byte) (*Answer, error) {
	r, a := wire.NewReader(body), new(Answer)
	r.Fill(a.Run[:])
	a.Position, a.commitments, a.Lanes = r.U16(), readCommitments(r), federation.Lanes(r.U32())
	a.Vector = r.Bytes(len(body))
	r.Fill(a.Contents[:])
	a.Deposit = r.Bytes(len(body))
	r.Fill(a.Signature[:])
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading an answer: %w", err)
	}
	return a, nil
}

// Sign signs a for an office and returns its encoding.
func (a *Answer) Sign(m *federation.Manifest, office int, credential *sig.PrivateKey) []byte {
	p := part{credential: credential.Public()}
	p.take(a)
	p.promise = p.commitments.promise(m, p.credential)
	p.hash(a.Run)
	request := p.request(a.Run, a.Position)
	a.Signature = credential.Sign(request.Digest(m, office))

	b := append(make([]byte, 0, 256+32*len(a.points)+len(a.Vector)+len(a.Deposit)), a.Run[:]...)
	b = wire.AppendU32(a.append(wire.AppendU16(b, a.Position)), int(a.Lanes))
	b = wire.AppendBytes(append(wire.AppendBytes(b, a.Vector), a.Contents[:]...), a.Deposit)
	return append(b, a.Signature[:]...)
}

// ExchangeSize returns about how many bytes a member's invitation and answer have together, in a run of so many.
func ExchangeSize(m *federation.Manifest, office, members int, lanes federation.Lanes) int {
	const fixed = 1024 // the roster's header and the signatures
	return fixed + 32*members + VectorSize(m, lanes) + depositSize(m, office, lanes)
}
