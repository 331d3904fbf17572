package ifma

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/cpu"
)

const tightest = 1<<51 + 1<<17 - 1

func (l limbs) number() *big.Int {
	n := new(big.Int)
	for _, limb := range slices.Backward(l[:]) {
		n.Add(n.Lsh(n, 51), new(big.Int).SetUint64(limb))
	}
	return n
}

// Random points never have limbs at their bounds, nor products that lie just between two floats.
func TestTheFieldIsExactAtItsBounds(t *testing.T) {
	defer func(before bool) { Emulated = before }(Emulated)
	p := limbs{low51 - 18, low51, low51, low51, low51}.number()
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (e element) {
		for lane := range lanes {
			edges := []uint64{0, 1, 3, 1 << 25, 1 << 50, 1<<50 + 1, low51 - 18, low51, 1 << 51, tightest, random.Uint64N(tightest)}
			pair := [2]uint64{edges[random.IntN(len(edges))], edges[random.IntN(len(edges))]}
			for k := range e {
				e[k][lane] = pair[random.IntN(2)]
			}
		}
		return e
	}
	for _, Emulated = range []bool{false, true} {
		if Emulated && (!cpu.X86.HasAVX2 || !cpu.X86.HasFMA) || !Emulated && !Supported {
			continue
		}
		for range 5000 {
			a, b := row{draw()}, row{draw()}
			got := []row{make(row, 1).mul(a, b), make(row, 1).square(a, 1), make(row, 1).add(a, b), make(row, 1).sub(a, b)}
			for lane := range lanes {
				x, y := a.at(lane).number(), b.at(lane).number()
				for i, want := range []*big.Int{new(big.Int).Mul(x, y), new(big.Int).Mul(x, x), new(big.Int).Add(x, y), new(big.Int).Sub(x, y)} {
					tight, reduced := got[i].at(lane), slices.Clone(got[i])
					if reduced.reduce(); slices.Max(tight[:]) > tightest || reduced.at(lane).number().Cmp(want.Mod(want, p)) != 0 {
						t.Fatalf("operation %d of %x and %x gives %x (emulated: %v)", i, a.at(lane), b.at(lane), tight, Emulated)
					}
				}
			}
		}
	}
}
