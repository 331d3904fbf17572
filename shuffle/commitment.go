package shuffle

import (
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk"
	"referendum/wire"
)

// A Commitment is Σ sₖ·Gₖ over the entries of a slip, as a point of ristretto255.
// Nobody knows a relation between the generators Gₖ, so it opens to one slip only.
// The sum of commitments opens to the sum of their slips. A transcript therefore
// needs no vector: it has each member's commitment, and one sum.
type Commitment = [32]byte

// generators holds as many as have been asked for. A phone pays for each.
var generators struct {
	sync.Mutex
	points []*curve.RistrettoPoint
	list   bulk.List // of the first so many
	listed int
}

func basis(count int) []*curve.RistrettoPoint {
	generators.Lock()
	defer generators.Unlock()
	for k := len(generators.points); k < count; k++ {
		uniform := sha512.Sum512(wire.AppendU16([]byte("referendum/1 generator\x00"), k))
		point, _ := new(curve.RistrettoPoint).SetUniformBytes(uniform[:]) // it fails only for another length
		generators.points = append(generators.points, point)
	}
	return generators.points[:count]
}

func basisList(count int) bulk.List {
	points := basis(count)
	generators.Lock()
	defer generators.Unlock()
	if generators.listed < count {
		generators.list, generators.listed = bulk.Basis(points...), count
	}
	return generators.list
}

// commitSecret returns the part of a commitment that entries from first to end make.
// Its time does not depend on their values.
func (s slip) commitSecret(first, end int) *curve.RistrettoPoint {
	scalars := make([]*scalar.Scalar, end-first)
	for i := range scalars {
		scalars[i], _ = scalar.NewFromBits(new(s[first+i].scalar())[:]) // it fails only for another length
	}
	return new(curve.RistrettoPoint).MultiscalarMul(scalars, basis(end)[first:])
}

// commitPublic returns the commitment to a slip that needs no hiding, many times as quickly.
func (s slip) commitPublic() Commitment {
	terms := make([]bulk.Term, len(s))
	for k := range s {
		terms[k] = bulk.Term{At: k, Scalar: s[k].scalar()}
	}
	return basisList(len(s)).Combine(terms)
}

// opens reports whether s is the sum of the slips in some commitments.
func (s slip) opens(commitments ...Commitment) bool {
	if len(commitments) == 1 {
		return s.commitPublic() == commitments[0] // a point has one encoding
	}
	points, bad := bulk.Decode(commitments)
	all := make([]int, len(commitments))
	for i := range all {
		all[i] = i
	}
	return bad == nil && s.commitPublic() == points.Sums(all)[0]
}
