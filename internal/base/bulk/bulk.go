// Package bulk does the work on Curve25519 that comes many points at a time. Each
// function has a plain form on the library, and a tuned one for processors with AVX-512
// IFMA. Both give the same results, so replicas on different processors agree.
package bulk

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk/ifma"
	"referendum/internal/base/must"
)

// tuned chooses the form. GODEBUG=cpu.avx512dq=off gives the plain one on any
// processor. journal/encryption.md says what the tuned one gains.
var tuned = ifma.Supported

// Encoded is a point's one encoding.
type Encoded = [32]byte

// A Scalar is a little-endian number below 2²⁵⁴.
type Scalar = [32]byte

func plainScalar(s *Scalar) *scalar.Scalar { return must.Get(scalar.NewFromBits(s[:])) }

// A List is points of ristretto255. It is safe for concurrent use.
type List struct {
	tuned []ifma.Point
	plain []*curve.RistrettoPoint
}

// Decode also returns the positions of the encodings that are no point, in ascending
// order. The list has the identity there.
func Decode(encoded []Encoded) (l List, bad []int) {
	if tuned {
		l.tuned, bad = ifma.DecodeRistretto(encoded)
		return l, bad
	}
	room := make([]curve.RistrettoPoint, len(encoded))
	for i := range room {
		if _, err := room[i].SetCompressed((*curve.CompressedRistretto)(&encoded[i])); err != nil {
			room[i].Identity()
			bad = append(bad, i)
		}
		l.plain = append(l.plain, &room[i])
	}
	return l, bad
}

// ListOf returns the list of some points, which the caller must not change.
func ListOf(points ...*curve.RistrettoPoint) List {
	if !tuned {
		return List{plain: points}
	}
	encoded := make([]Encoded, len(points))
	for i, p := range points {
		encoded[i] = encode(p)
	}
	l, _ := Decode(encoded)
	return l
}

func encode(p *curve.RistrettoPoint) Encoded {
	return *new(curve.CompressedRistretto).SetRistrettoPoint(p)
}

// Sums adds up the points at each of several sets of positions.
func (l List) Sums(sets ...[]int) (sums []Encoded) {
	if tuned {
		var totals []ifma.Point
		for _, set := range sets {
			totals = append(totals, ifma.Sum(len(set), func(i int) *ifma.Point { return &l.tuned[set[i]] }))
		}
		return ifma.EncodeRistretto(totals)
	}
	for _, set := range sets {
		total := new(curve.RistrettoPoint).Identity()
		for _, at := range set {
			total.Add(total, l.plain[at])
		}
		sums = append(sums, encode(total))
	}
	return sums
}

// A Term is the point at some position of a list, times a scalar.
type Term struct {
	At     int
	Scalar Scalar
}

// Combine adds up terms whose scalars are public. It is quickest if short scalars stand together.
func (l List) Combine(terms []Term) Encoded {
	if tuned {
		total := ifma.Combine(len(terms),
			func(i int) *ifma.Point { return &l.tuned[terms[i].At] },
			func(i int) *Scalar { return &terms[i].Scalar })
		return ifma.EncodeRistretto([]ifma.Point{total})[0]
	}
	scalars, points := make([]*scalar.Scalar, len(terms)), make([]*curve.RistrettoPoint, len(terms))
	for i, term := range terms {
		scalars[i], points[i] = plainScalar(&term.Scalar), l.plain[term.At]
	}
	return encode(new(curve.RistrettoPoint).MultiscalarMulVartime(scalars, points))
}

// A Fixed is a point of ristretto255 that is multiplied often. It is safe for concurrent use.
type Fixed struct {
	Point *curve.RistrettoPoint
	table func() *ifma.Fixed
}

// NewFixed takes a point, which the caller must not change. Its table waits for its first use.
func NewFixed(p *curve.RistrettoPoint) *Fixed {
	return &Fixed{p, sync.OnceValue(func() *ifma.Fixed { return ifma.NewFixed(&ListOf(p).tuned[0]) })}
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
// touches do not depend on the scalars.
func CombineSecret(sets ...[]Multiple) (sums []Encoded) {
	if !tuned {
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
