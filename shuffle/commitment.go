package shuffle

import (
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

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
	points   []*curve.RistrettoPoint
	expanded []*curve.ExpandedRistrettoPoint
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

func expandedBasis(count int) []*curve.ExpandedRistrettoPoint {
	points := basis(count)
	generators.Lock()
	defer generators.Unlock()
	for k := len(generators.expanded); k < count; k++ {
		generators.expanded = append(generators.expanded, curve.NewExpandedRistrettoPoint(points[k]))
	}
	return generators.expanded[:count]
}

func (v wholes) scalars() []*scalar.Scalar {
	values, pointers := make([]scalar.Scalar, len(v)), make([]*scalar.Scalar, len(v))
	for i := range v {
		v[i].setScalar(&values[i])
		pointers[i] = &values[i]
	}
	return pointers
}

// commitSecret returns the part of a commitment that entries from first to end make.
// Its time does not depend on their values.
func (s slip) commitSecret(first, end int) *curve.RistrettoPoint {
	return new(curve.RistrettoPoint).MultiscalarMul(wholes(s[first:end]).scalars(), basis(end)[first:])
}

// commitPublic is commitSecret for entries that need no hiding, and five times as quick.
func (s slip) commitPublic(first, end int) *curve.RistrettoPoint {
	return new(curve.RistrettoPoint).ExpandedMultiscalarMulVartime(wholes(s[first:end]).scalars(), expandedBasis(end)[first:], nil, nil)
}

// opens reports whether s is the sum of the slips in some commitments.
func (s slip) opens(commitments ...Commitment) bool {
	var total, point curve.RistrettoPoint
	total.Identity()
	for i := range commitments {
		if _, err := point.SetCompressed((*curve.CompressedRistretto)(&commitments[i])); err != nil {
			return false
		}
		total.Add(&total, &point)
	}
	return s.commitPublic(0, len(s)).Equal(&total) == 1
}
