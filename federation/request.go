package federation

import (
	"iter"
	"math/bits"
	"slices"

	"referendum/sig"
	"referendum/wire"
)

// Lanes is a set of one office's referenda. Bit i stands for Office.Referenda[i].
type Lanes uint32

// Lane returns the set that holds only lane i.
func Lane(i int) Lanes { return 1 << i }

// Has reports whether lane i is in the set.
func (l Lanes) Has(i int) bool { return l&Lane(i) != 0 }

// Len returns the number of lanes in the set.
func (l Lanes) Len() int { return bits.OnesCount32(uint32(l)) }

// All yields the lanes in ascending order.
func (l Lanes) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint32(l); rest != 0 && yield(bits.TrailingZeros32(rest)); rest &= rest - 1 {
		}
	}
}

// Lanes returns the set of all the office's referenda.
func (o *Office) Lanes() Lanes { return Lanes(uint64(1)<<len(o.Referenda) - 1) }

// LanesOf returns the lanes of those of the referenda that the office holds.
func (o *Office) LanesOf(referenda ...int) (lanes Lanes) {
	for _, referendum := range referenda {
		if lane, found := slices.BinarySearch(o.Referenda, referendum); found {
			lanes |= Lane(lane)
		}
	}
	return lanes
}

// ReferendaOf returns the referenda of some lanes, in ascending order.
func (o *Office) ReferendaOf(lanes Lanes) (referenda []int) {
	for lane := range (lanes & o.Lanes()).All() {
		referenda = append(referenda, o.Referenda[lane])
	}
	return referenda
}

const purposeRequest sig.Purpose = "request"

// RequestSize is the size of an encoded [Request], in bytes.
const RequestSize = 32 + 4 + 32 + 64

// A Request is a credential's signed wish to vote in some lanes. A voter's join
// and its vector are both signed in this form, with the hash of all else that
// they hold as Rest. So either one can show in public that the voter asked.
type Request struct {
	Credential sig.PublicKey
	Lanes      Lanes
	Rest       sig.Digest
	Signature  sig.Signature
}

// Digest returns what the credential signs.
func (q *Request) Digest(m *Manifest, office int) sig.Digest {
	var numbers [8]byte
	head := wire.AppendU32(wire.AppendU32(numbers[:0], office), int(q.Lanes))
	return sig.Hash(m.Hash, purposeRequest, head, q.Credential[:], q.Rest[:])
}

// Append appends the request's encoding.
func (q *Request) Append(b []byte) []byte {
	b = wire.AppendU32(append(b, q.Credential[:]...), int(q.Lanes))
	return append(append(b, q.Rest[:]...), q.Signature[:]...)
}

// ReadRequest reads what [Request.Append] wrote. It checks no signature.
func ReadRequest(r *wire.Reader) (q Request) {
	r.Fill(q.Credential[:])
	q.Lanes = Lanes(r.U32())
	r.Fill(q.Rest[:])
	r.Fill(q.Signature[:])
	return q
}
