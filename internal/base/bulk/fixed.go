package bulk

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk/ifma"
	"referendum/internal/base/bulk/lookup"
)

// A Fixed is a point of ristretto255 that is multiplied often. It is safe for concurrent use.
type Fixed struct {
	Point  *curve.RistrettoPoint
	table  func() *ifma.Fixed
	lookup func() lookup.Fixed
}

// NewFixed takes a point, which the caller must not change. Its tables wait until they are needed.
func NewFixed(p *curve.RistrettoPoint) *Fixed {
	f := &Fixed{Point: p, lookup: sync.OnceValue(func() lookup.Fixed { return lookup.NewFixed(lookup.FromRistretto(encode(p))) })}
	if ifma.Supported || ifma.Emulated {
		f.table = sync.OnceValue(func() *ifma.Fixed {
			decoded, _ := ifma.DecodeRistretto([]Encoded{encode(p)})
			return ifma.NewFixed(&decoded[0])
		})
	}
	return f
}

// Base is the group's generator.
var Base = NewFixed(curve.RISTRETTO_BASEPOINT_POINT)

// A Multiple is a fixed point times a secret scalar.
type Multiple struct {
	Of     *Fixed
	Scalar Scalar
	Bit    bool // it is no secret that the scalar is 0 or 1
}

// CombineSecret adds up each of several sets of multiples. Its time and the memory that it
// touches do not depend on the scalars, but for [ExposeSecrets].
func CombineSecret(sets ...[]Multiple) (sums []Encoded) {
	if Exposed() {
		for _, set := range sets {
			sums = append(sums, combineExposed(set))
		}
		return sums
	}
	if !tuned() {
		for _, set := range sets {
			sums = append(sums, encode(combineSecret(set)))
		}
		return sums
	}
	totals := make([]ifma.Point, len(sets))
	for i, set := range sets {
		multiples := make([]ifma.Multiple, len(set))
		for j, m := range set {
			multiples[j] = ifma.Multiple{Of: m.Of.table(), Scalar: m.Scalar, Bit: m.Bit}
		}
		totals[i] = ifma.CombineFixed(multiples)
	}
	return ifma.EncodeRistretto(totals)
}

func combineSecret(set []Multiple) *curve.RistrettoPoint {
	var scalars []*scalar.Scalar
	var points []*curve.RistrettoPoint
	total := new(curve.RistrettoPoint).Identity()
	for _, m := range set {
		switch p := new(curve.RistrettoPoint).Identity(); {
		case m.Bit:
			p.ConditionalSelect(p, m.Of.Point, int(m.Scalar[0]))
			total.Add(total, p)
		case m.Of == Base:
			total.Add(total, p.MulBasepoint(curve.RISTRETTO_BASEPOINT_TABLE, plainScalar(&m.Scalar)))
		default:
			scalars, points = append(scalars, plainScalar(&m.Scalar)), append(points, m.Of.Point)
		}
	}
	if points != nil {
		total.Add(total, new(curve.RistrettoPoint).MultiscalarMul(scalars, points))
	}
	return total
}
