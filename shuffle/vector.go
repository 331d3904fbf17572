package shuffle

import (
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const maxVectorSize = federation.MaxLanes * (federation.MaxBatch + 1 + checksumWidth) * elementSize

// A Vector is a member's last word in a run. Signing it spends the member's
// entitlement in each of its lanes that the run issues.
type Vector struct {
	Run       RunID
	Place     int
	List      sig.Digest
	Lanes     federation.Lanes // those in which the member has a token; it has zeros in the rest
	Seeds     []Seed           // shared with the neighbours who never committed, by ascending place
	Data      []byte           // the padded powers and checksum of each of the run's lanes
	Contents  sig.Digest       // of the deposit, before it was sealed
	Deposit   []byte
	Signature sig.Signature
}

// ParseVector decodes a vector, which goes on using body. It does not check the
// signature.
func ParseVector(body []byte) (*Vector, error) {
	r, v := wire.NewReader(body), new(Vector)
	r.Fill(v.Run[:])
	v.Place = r.U16()
	r.Fill(v.List[:])
	v.Lanes = federation.Lanes(r.U32())
	v.Seeds = readBlocks(r, r.U8())
	v.Data = r.Bytes(maxVectorSize)
	r.Fill(v.Contents[:])
	v.Deposit = r.Take(r.Len() - len(v.Signature))
	r.Fill(v.Signature[:])
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a vector: %w", err)
	}
	return v, nil
}

// Sign signs v for an office and returns its encoding.
func (v *Vector) Sign(m *federation.Manifest, office int, credential *sig.PrivateKey) []byte {
	p := part{credential: credential.Public(), hash: vectorHash(v.Run, v.Place, v.Data)}
	p.take(v)
	request := p.request(v.Run, v.Place, v.List)
	v.Signature = credential.Sign(request.Digest(m, office))

	b := append(make([]byte, 0, 256+len(v.Seeds)*len(Seed{})+len(v.Data)+len(v.Deposit)), v.Run[:]...)
	b = wire.AppendU32(append(wire.AppendU16(b, v.Place), v.List[:]...), int(v.Lanes))
	b = wire.AppendBytes(appendBlocks(wire.AppendU8(b, len(v.Seeds)), v.Seeds), v.Data)
	return append(append(append(b, v.Contents[:]...), v.Deposit...), v.Signature[:]...)
}
