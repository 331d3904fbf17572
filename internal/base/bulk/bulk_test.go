package bulk

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/must"
)

// same returns what all forms give.
func same[T any](t testing.TB, what string, compute func() T) T {
	t.Helper()
	defer func() { untuned = false }()
	got := compute()
	emulating(func() {
		if emulated := compute(); !reflect.DeepEqual(got, emulated) {
			t.Fatalf("%s: AVX2 gives %x, and not %x", what, any(emulated), any(got))
		}
	})
	untuned = true
	exposed.Store(true)
	third := compute()
	exposed.Store(false)
	if !reflect.DeepEqual(got, third) {
		t.Fatalf("%s: the exposed form gives %x, and not %x", what, any(third), any(got))
	}
	if want := compute(); !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: the tuned form gives %x, and the plain one %x", what, any(got), any(want))
	}
	return got
}

type source struct{ *rand.ChaCha8 }

func newSource(seed int) source { return source{rand.NewChaCha8([32]byte{byte(seed)})} }

func (s source) bytes() (b Encoded) {
	_, _ = s.Read(b[:])
	return b
}

func (s source) point() *curve.RistrettoPoint {
	return must.Get(new(curve.RistrettoPoint).SetRandom(s))
}

// scalar has any length, and often long runs of one digit.
func (s source) scalar() Scalar {
	b := s.bytes()
	switch s.Uint64() % 6 {
	case 0:
		clear(b[s.Uint64()%32:])
	case 1:
		b = Encoded(slices.Repeat([]byte{[]byte{0x77, 0x88, 0xff, 0x80}[b[0]%4]}, 32))
		b[31] &= 15
	case 2:
		return negative(uint64(b[0] % 3))
	}
	b[31] &= 63
	return b
}

func negative(n uint64) Scalar {
	return Scalar(must.Get(new(scalar.Scalar).Neg(scalar.NewFromUint64(n)).MarshalBinary()))
}

// awkward returns numbers near 0, p and 2²⁵⁵, with and without the top bit, numbers whose
// limbs are full or empty, and the points of small order.
func awkward() (all []Encoded) {
	for low := range byte(40) {
		high := Encoded(slices.Repeat([]byte{0xff}, 32))
		high[0], high[31] = 0xff-low, 0x7f
		all = append(all, Encoded{low}, high)
	}
	for limbs := range 32 {
		var b Encoded
		for bit := 1; bit < 255; bit++ {
			b[bit/8] |= byte(limbs>>(bit/51)&1) << (bit % 8)
		}
		all = append(all, b)
	}
	for _, p := range curve.EIGHT_TORSION {
		all = append(all, *new(curve.CompressedEdwardsY).SetEdwardsPoint(p), *new(curve.MontgomeryPoint).SetEdwards(p))
	}
	for _, b := range slices.Clone(all) {
		b[31] ^= 0x80
		all = append(all, b)
	}
	return all
}

// checkEncodings puts any bytes through every function that decodes.
func checkEncodings(t testing.TB, encoded []Encoded, secret Encoded) {
	var each [][]int
	for i := range encoded {
		each = append(each, []int{i}, []int{i, i, 0})
	}
	same(t, "decoding", func() []any {
		l, bad := Decode(encoded)
		return []any{bad, l.Sums(each...)}
	})
	same(t, "X25519", func() []Encoded { return X25519(secret, encoded) })
	for _, e := range encoded {
		same(t, "X25519 with one peer", func() []Encoded { return X25519With([]Encoded{secret, e, {}, encoded[0]}, e) })
		if got, want := X25519Exposed(secret, BasePoint, e), X25519(secret, []Encoded{BasePoint, e}); !slices.Equal(got, want) {
			t.Fatalf("exposed, %x agrees on %x and not %x", e, got, want)
		}
		peers.Delete(e)
		one, minus := Scalar{1}, negative(1)
		same(t, fmt.Sprintf("Ed25519 point %x", e), func() []bool {
			return []bool{Cancel([]Encoded{e, e}, []Scalar{one, minus}), Cancel([]Encoded{e}, []Scalar{one})}
		})
	}
}

func TestBothFormsReadEveryEncodingAlike(t *testing.T) {
	s, encoded := newSource(0), awkward()
	for range 500 {
		even := s.bytes()
		even[0], even[31] = even[0]&^1, even[31]&127
		encoded = append(encoded, s.bytes(), even, encode(s.point()))
	}
	checkEncodings(t, encoded, s.bytes())
}

func FuzzBothFormsAgree(f *testing.F) {
	f.Add(append(curve.RISTRETTO_BASEPOINT_COMPRESSED[:], curve.ED25519_BASEPOINT_COMPRESSED[:]...))
	f.Fuzz(func(t *testing.T, b []byte) {
		var encoded []Encoded
		for chunk := range slices.Chunk(append(b, make([]byte, 32-len(b)%32)...), 32) {
			encoded = append(encoded, Encoded(chunk))
		}
		checkEncodings(t, encoded, encoded[0])
	})
}

func TestBothFormsCombineAlike(t *testing.T) {
	for n := range 70 {
		s := newSource(n)
		points := []*curve.RistrettoPoint{new(curve.RistrettoPoint).Identity(), s.point(), s.point()}
		var terms []Term
		var set []int
		var multiples []Multiple
		for i := range n {
			points, set = append(points, s.point()), append(set, int(s.Uint64()%uint64(len(points))))
			terms = append(terms, Term{set[i], s.scalar()})
			multiples = append(multiples, Multiple{NewFixed(points[set[i]]), terms[i].Scalar, false})
		}
		var scalars []Scalar
		for _, term := range terms {
			scalars = append(scalars, term.Scalar)
		}
		if !slices.Equal(same(t, "multiples of the base", func() []Encoded { return BaseMultiples(scalars) }),
			same(t, "public multiples of the base", func() []Encoded { return PublicBaseMultiples(scalars) })) {
			t.Fatalf("%d multiples of the base differ in public", n)
		}
		public := same(t, "a combination", func() Encoded { return ListOf(points...).Combine(terms) })
		same(t, "a combination in a basis", func() Encoded { return Basis(points...).Combine(terms) })
		inOrder := slices.Clone(terms)
		for i := range inOrder {
			inOrder[i].At = i
		}
		same(t, "a whole basis", func() Encoded { return Basis(points...).Combine(inOrder) })
		same(t, "a sum", func() []Encoded { return ListOf(points...).Sums(set) })
		more := []Multiple{{Base, s.scalar(), false}, {NewFixed(points[1]), Scalar{byte(n % 2)}, true}}
		if secret := same(t, "a secret combination", func() []Encoded { return CombineSecret(multiples, more) }); secret[0] != public {
			t.Fatalf("%d terms give another point in secret", n)
		}
	}
}

func TestBothFormsMultiplyEachAlike(t *testing.T) {
	for n := 1; n < 26; n++ {
		s := newSource(n)
		points, other := []*curve.RistrettoPoint{new(curve.RistrettoPoint).Identity()}, NewFixed(s.point())
		var sets [][]Multiple
		for range n {
			points, sets = append(points, s.point()), append(sets, []Multiple{{Base, s.scalar(), false}, {other, s.scalar(), false}})
		}
		secret, swapped := s.scalar(), []Multiple{{other, s.scalar(), false}, {Base, s.scalar(), false}}
		same(t, "each point times a secret", func() []Encoded { return ListOf(points...).TimesSecret(secret) })
		same(t, "sets of the same points", func() []Encoded { return CombineSecret(sets...) })
		same(t, "one set of others", func() []Encoded { return CombineSecret(append(sets, swapped)...) })
	}
}

func TestBothFormsCombineManyAlike(t *testing.T) {
	for seed, n := range []int{249, 250, 251, 357, 1000, 2049} {
		s := newSource(seed)
		points, terms := []*curve.RistrettoPoint{new(curve.RistrettoPoint).Identity()}, make([]Term, n)
		for range 50 {
			points = append(points, s.point())
		}
		for i := range terms {
			terms[i] = Term{int(s.Uint64() % 51), s.scalar()}
			if seed == 2 {
				clear(terms[i].Scalar[9:])
			}
		}
		same(t, fmt.Sprint(n, " terms"), func() Encoded { return ListOf(points...).Combine(terms) })
	}
}

func TestPointsCancelUpToSmallOrder(t *testing.T) {
	for n := range 40 {
		s, total := newSource(n), new(curve.EdwardsPoint).Set(curve.EIGHT_TORSION[n%8])
		var encoded []Encoded
		var scalars []Scalar
		for range n {
			p, x := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, plainScalar(new(s.scalar()))), s.scalar()
			total.Sub(total, new(curve.EdwardsPoint).Mul(p.Add(p, curve.EIGHT_TORSION[s.Uint64()%8]), plainScalar(&x)))
			encoded, scalars = append(encoded, *new(curve.CompressedEdwardsY).SetEdwardsPoint(p)), append(scalars, x)
		}
		encoded, scalars = append(encoded, *new(curve.CompressedEdwardsY).SetEdwardsPoint(total)), append(scalars, Scalar{1})
		if !same(t, "cancelling", func() bool { return Cancel(encoded, scalars) }) {
			t.Errorf("%d points do not cancel", n)
		}
		if same(t, "one more", func() bool {
			return Cancel(append(encoded, *curve.ED25519_BASEPOINT_COMPRESSED), append(scalars, Scalar{1}))
		}) {
			t.Errorf("%d points cancel with the base point", n)
		}
	}
}

// Each figure is for one point. A product of eight lanes takes 25 cycles of a Zen 5's two
// multipliers, and a square 15. So at 4 GHz the limits are 0.14 µs to decode, 0.45 to
// combine, 0.5 for a multiple of the base, and 1.7 for X25519. With AVX2 they take 90 and 65 cycles
// of four pipes, carries included, which makes 0.59 µs to decode and 1.2 to combine.
func BenchmarkEachPoint(b *testing.B) {
	const n = 800
	var scalars []Scalar
	s, encoded, terms := newSource(0), make([]Encoded, n), make([]Term, n)
	for i := range n {
		encoded[i], terms[i] = encode(s.point()), Term{i, s.bytes()}
		terms[i].Scalar[31] &= 15
		scalars = append(scalars, terms[i].Scalar)
	}
	measureAll := func(form string) {
		measure := func(name string, work func()) {
			b.Run(name+"/"+form, func(b *testing.B) {
				for b.Loop() {
					work()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/point")
			})
		}
		l, _ := Decode(encoded)
		measure("decode", func() { Decode(encoded) })
		measure("combine", func() { l.Combine(terms) })
		measure("base", func() { BaseMultiples(scalars) })
		measure("x25519", func() { X25519(encoded[0], encoded) })
	}
	measureAll("best")
	emulating(func() { measureAll("avx2") })
	untuned = true
	defer func() { untuned = false }()
	measureAll("plain")
}
