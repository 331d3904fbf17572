package shuffle

import (
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

const maxVectorSize = federation.MaxLanes * (federation.MaxBatch + 1) * elementSize

// A Vector is a member's last word by name. Signing it spends the member's
// entitlement in each lane, if the run is issued.
type Vector struct {
	Run       RunID
	Place     int
	List      sig.Digest
	Seeds     []Seed // shared with the neighbours who never committed, by slot
	Data      []byte // the padded powers of each lane's tag
	Signature sig.Signature
}

// ParseVector decodes a vector, whose Data is part of body. It does not check
// the signature.
func ParseVector(body []byte) (*Vector, error) {
	r, v := wire.NewReader(body), new(Vector)
	r.Fill(v.Run[:])
	v.Place = r.U16()
	r.Fill(v.List[:])
	v.Seeds = readSeeds(r, r.U8())
	v.Data = r.Bytes(maxVectorSize)
	r.Fill(v.Signature[:])
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a vector: %w", err)
	}
	return v, nil
}

// Sign signs v and returns its encoding.
func (v *Vector) Sign(credential *sig.PrivateKey) []byte {
	v.Signature = credential.Sign(v.digest(vectorHash(v.Run, v.Place, v.Data)))
	return v.encode()
}

func (v *Vector) encode() []byte {
	b := append(make([]byte, 0, 32+2+32+1+len(v.Seeds)*len(Seed{})+4+len(v.Data)+64), v.Run[:]...)
	b = wire.AppendU8(append(wire.AppendU16(b, v.Place), v.List[:]...), len(v.Seeds))
	return append(wire.AppendBytes(appendSeeds(b, v.Seeds), v.Data), v.Signature[:]...)
}

// digest returns what the member signs, given the hash of v's data.
func (v *Vector) digest(hash sig.Digest) sig.Digest {
	return sig.Hash(v.Run, "vector", wire.AppendU16(nil, v.Place), v.List[:], hash[:], appendSeeds(nil, v.Seeds))
}

// check returns an error unless v is the vector that commit promised, sent in
// answer to l. Any other is as good as none, and cannot harm the run.
func (v *Vector) check(s shape, l list, commit *Commit) error {
	switch gone := degree(s.size) - l.committed.around(commit.Place); {
	case v.Run != s.run || v.Place != commit.Place || v.List != l.digest():
		return invalid("the vector is not for place %d of this list", commit.Place)
	case len(v.Seeds) != gone || len(v.Data) != s.vectorSize():
		return invalid("the vector of place %d has the wrong size", v.Place)
	case vectorHash(v.Run, v.Place, v.Data) != commit.VectorHash:
		return invalid("the vector of place %d is not the one it committed to", v.Place)
	}
	return nil
}
