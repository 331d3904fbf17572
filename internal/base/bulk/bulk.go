// Package bulk does the work on Curve25519 that comes many points at a time. Each
// function has a plain form on the library, and a tuned one for processors with AVX-512
// IFMA or AVX2. Both give the same results, so replicas on different processors agree. A third
// form, on large tables, serves scalars that need no hiding.
package bulk

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/bulk/ifma"
	"referendum/internal/base/bulk/lookup"
	"referendum/internal/base/must"
)

// tuned chooses the form. GODEBUG=cpu.avx512dq=off has the tuned one run on AVX2, and cpu.fma=off
// as well gives the plain one. journal/encryption.md and journal/avx2.md say what each gains.
// It is a constant where no processor has that form, and the linker then leaves the form out.
func tuned() bool { return (ifma.Supported || ifma.Emulated) && !untuned }

// tunedFor is tuned for n items. With AVX2, lanes that stay empty cost so much that it takes some fewest to gain.
func tunedFor(n, fewest int) bool { return tuned() && (n >= fewest || !ifma.Emulated || tunedForFew) }

// worthAList is the fewest points for that. All lanes double as often for one point as for many.
const worthAList = 20

// These are set only by tests.
var untuned, tunedForFew bool

// Encoded is a point's one encoding.
type Encoded = [32]byte

// A Scalar is a little-endian number below 2²⁵⁴.
type Scalar = [32]byte

func plainScalar(s *Scalar) *scalar.Scalar { return must.Get(scalar.NewFromBits(s[:])) }

// A List is points of ristretto255. It is safe for concurrent use.
type List struct {
	tuned    []ifma.Point
	plain    []*curve.RistrettoPoint
	expanded []*curve.ExpandedRistrettoPoint // the same with their tables, in a Basis
	lookup   func() lookup.Basis             // only in a Basis
}

func (l List) isTuned() bool { return tuned() && l.tuned != nil }

// Decode also returns the positions of the encodings that are no point, in ascending
// order. The list has the identity there.
func Decode(encoded []Encoded) (l List, bad []int) {
	if tunedFor(len(encoded), worthAList) {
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
	if !tunedFor(len(points), worthAList) {
		return List{plain: points}
	}
	encoded := make([]Encoded, len(points))
	for i, p := range points {
		encoded[i] = encode(p)
	}
	l, _ := Decode(encoded)
	return l
}

// Basis is ListOf for points that are combined again and again.
func Basis(points ...*curve.RistrettoPoint) List {
	l := ListOf(points...)
	for _, p := range l.plain {
		l.expanded = append(l.expanded, curve.NewExpandedRistrettoPoint(p))
	}
	l.lookup = sync.OnceValue(func() lookup.Basis {
		converted := make([]lookup.Point, len(points))
		for i, p := range points {
			converted[i] = lookup.FromRistretto(encode(p))
		}
		return lookup.NewBasis(converted)
	})
	return l
}

func encode(p *curve.RistrettoPoint) Encoded {
	return *new(curve.CompressedRistretto).SetRistrettoPoint(p)
}

// Sums adds up the points at each of several sets of positions.
func (l List) Sums(sets ...[]int) (sums []Encoded) {
	if l.isTuned() {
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

// TimesSecret returns each point times a scalar, in a time that does not depend on it.
func (l List) TimesSecret(secret Scalar) (products []Encoded) {
	if l.isTuned() {
		return ifma.EncodeRistretto(ifma.MultiplyEach(l.tuned, &secret))
	}
	for _, p := range l.plain {
		products = append(products, encode(new(curve.RistrettoPoint).Mul(p, plainScalar(&secret))))
	}
	return products
}

// A Term is the point at some position of a list, times a scalar.
type Term struct {
	At     int
	Scalar Scalar
}

// Combine adds up terms whose scalars are public. It is quickest if short scalars stand together.
func (l List) Combine(terms []Term) Encoded {
	if l.lookup != nil && Exposed() {
		if total, ok := l.combineExposed(terms); ok {
			return total
		}
	}
	if l.isTuned() {
		total := ifma.Combine(len(terms),
			func(i int) *ifma.Point { return &l.tuned[terms[i].At] },
			func(i int) *Scalar { return &terms[i].Scalar })
		return ifma.EncodeRistretto([]ifma.Point{total})[0]
	}
	scalars := make([]*scalar.Scalar, len(terms))
	for i := range terms {
		scalars[i] = plainScalar(&terms[i].Scalar)
	}
	if l.expanded != nil {
		return encode(new(curve.RistrettoPoint).ExpandedMultiscalarMulVartime(scalars, pick(l.expanded, terms), nil, nil))
	}
	return encode(new(curve.RistrettoPoint).MultiscalarMulVartime(scalars, pick(l.plain, terms)))
}

func pick[P any](points []P, terms []Term) []P {
	picked := make([]P, len(terms))
	for i, term := range terms {
		picked[i] = points[term.At]
	}
	return picked
}
