package line

import (
	"math/rand/v2"
	"testing"

	"referendum/federation"
)

func TestEvenSharesLeaveNobodyBelowTheFloor(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		floor := federation.MinFloor + rng.IntN(60)
		need := floor + rng.IntN(floor/3)
		full := need + rng.IntN(federation.MaxBatch-need+1)
		least := max(full, 2*floor+floor/2)
		p := newPolicy(federation.Mixing{Floor: floor, Largest: least + rng.IntN(federation.MaxBatch-least+1)})
		for waiting := floor + rng.IntN(1000); waiting > 0; {
			take := p.evenShare(waiting, full, need)
			if take < floor || take > min(waiting, p.mixing.Largest) {
				t.Fatalf("%d of %d start, with a floor of %d, %d needed and a batch of %d", take, waiting, floor, need, full)
			}
			waiting -= take
		}
	}
}

func TestTheSmallestBatchGrowsWithDropouts(t *testing.T) {
	p := newPolicy(federation.DefaultMixing())
	for _, c := range []struct{ lost, least, most int }{{4, 35, 35}, {16, 42, 45}, {90, 60, 60}, {0, 35, 35}} {
		for range 50 {
			p.losses.observe(100, c.lost)
		}
		if needed := p.needed(); needed < c.least || needed > c.most {
			t.Errorf("after runs that lose %d in 100, a batch needs %d, want %d to %d", c.lost, needed, c.least, c.most)
		}
	}
}
