//go:build !js

package lookup

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"referendum/internal/base/must"
)

func encode(p *curve.RistrettoPoint) [32]byte {
	return *new(curve.CompressedRistretto).SetRistrettoPoint(p)
}

// widen uses a table until it is wide.
func (g *growing) widen() {
	for narrow := g.current.Load(); g.use() == narrow; {
		runtime.Gosched()
	}
}

func TestNarrowAndWideTablesAgreeWithTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	points := []*curve.RistrettoPoint{must.Get(new(curve.RistrettoPoint).SetRandom(random)), curve.RISTRETTO_BASEPOINT_POINT}
	ours := []Point{FromRistretto(encode(points[0])), FromRistretto(encode(points[1]))}
	var scalars [][32]byte
	for bit := range 255 { // every digit at its extremes, and every length
		var power, below, mixed [32]byte
		power[bit/8] = 1 << (bit % 8)
		copy(below[:], append(slices.Repeat([]byte{0xff}, bit/8), power[bit/8]<<1-1))
		_, _ = random.Read(mixed[:bit/8])
		scalars = append(scalars, power, below, mixed)
	}
	fixed, basis := NewFixed(ours[0]), NewBasis(ours)
	check := func() {
		for i := range len(scalars) - 1 {
			want, got := new(curve.RistrettoPoint).Mul(points[0], must.Get(scalar.NewFromBits(scalars[i][:]))), Identity()
			if got.AddMultiple(fixed, &scalars[i]); got.Ristretto() != encode(want) {
				t.Fatalf("another multiple by %x", scalars[i])
			}
			want.Add(want, new(curve.RistrettoPoint).Mul(points[1], must.Get(scalar.NewFromBits(scalars[i+1][:]))))
			if got = basis.Combine(scalars[i : i+2]); got.Ristretto() != encode(want) {
				t.Fatalf("another combination by %x", scalars[i:i+2])
			}
		}
	}
	basis.left.Store(int64(2 * len(scalars)))
	fixed.left.Store(int64(2 * len(scalars)))
	check()
	fixed.widen()
	basis.widen()
	check()
}

// An addition is seven products of 20 multiplications each. At one a cycle and 4 GHz its limit is 35 ns.
func BenchmarkAddition(b *testing.B) {
	p := FromRistretto(encode(curve.RISTRETTO_BASEPOINT_POINT))
	for e := p.scaled(); b.Loop(); {
		p.add(&e, false)
	}
}

func BenchmarkEncoding(b *testing.B) {
	for p := FromRistretto(encode(curve.RISTRETTO_BASEPOINT_POINT)); b.Loop(); {
		p.Ristretto()
	}
}

// BenchmarkBasis has the size of a slip.
func BenchmarkBasis(b *testing.B) {
	random, scalars := rand.NewChaCha8([32]byte{}), make([][32]byte, 133)
	basis := NewBasis(slices.Repeat([]Point{FromRistretto(encode(curve.RISTRETTO_BASEPOINT_POINT))}, len(scalars)))
	for basis.widen(); b.Loop(); {
		for i := range scalars {
			_, _ = random.Read(scalars[i][:16])
		}
		basis.Combine(scalars)
	}
}
