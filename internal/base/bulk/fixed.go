package bulk

import (
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk/ifma"
	"referendum/internal/base/bulk/lookup"
)

// A Fixed is a point of ristretto255 that is multiplied often. It is safe for concurrent use.
type Fixed struct {
	Point   *curve.RistrettoPoint
	table   func() *ifma.Fixed
	windows func() *ifma.Windows
	lookup  func() lookup.Fixed
}

// NewFixed takes a point, which the caller must not change. Its tables wait until they are needed.
func NewFixed(p *curve.RistrettoPoint) *Fixed {
	f := &Fixed{Point: p, lookup: sync.OnceValue(func() lookup.Fixed { return lookup.NewFixed(lookup.FromRistretto(encode(p))) })}
	if ifma.Supported || ifma.Emulated {
		decode := func() *ifma.Point {
			decoded, _ := ifma.DecodeRistretto([]Encoded{encode(p)})
			return &decoded[0]
		}
		f.table = sync.OnceValue(func() *ifma.Fixed { return ifma.NewFixed(decode()) })
		f.windows = sync.OnceValue(func() *ifma.Windows { return ifma.NewWindows(decode()) })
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
	if areAlike(sets) {
		var points []*ifma.Windows
		for _, m := range sets[0] {
			points = append(points, m.Of.windows())
		}
		return ifma.EncodeRistretto(ifma.CombineEach(points, len(sets), func(i, j int) *Scalar { return &sets[i][j].Scalar }))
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

// areAlike reports whether there are enough sets to give each a lane, and all have the same points.
func areAlike(sets [][]Multiple) bool {
	const fewest = 8
	samePoint := func(a, b Multiple) bool { return a.Of == b.Of }
	differs := func(set []Multiple) bool { return !slices.EqualFunc(set, sets[0], samePoint) }
	return len(sets) >= fewest && !slices.ContainsFunc(sets, differs)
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
