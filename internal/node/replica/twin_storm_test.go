package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
)

// TestReplacementOfRunningMachines replaces most of an office by empty machines, while the old ones run on. Both are
// offered entries, and each reaches other keepers from time to time. The group checks that they make one log between them.
func TestReplacementOfRunningMachines(t *testing.T) {
	seeds.Each(t, func(t *testing.T, seed uint64) {
		newGroupIn(t, seed, withTwoToFourKeepers[seed%3]).replaceRunningMachines()
	})
}

func (g *group) replaceRunningMachines() {
	g.commit("a")
	replaced := 2 + g.Rand.IntN(2)
	old, kept := g.machines[:replaced], g.machines[replaced:]
	fresh := g.Replace(old)
	g.sever(old, fresh)
	if g.Chance(0.5) {
		g.sever(old, kept)
	}
	for phase := range 3 {
		var mends []func()
		for office := range slices.Chunk(g.keepers, 3) {
			mends = append(mends, g.sever(world.Pick(g.World, [][]*world.Machine{old, slices.Concat(fresh, kept), nil, nil}), office))
		}
		for n := range 1 + g.Rand.IntN(8) {
			for i, m := range slices.Concat(old, kept, fresh) {
				m.Turn(func() { _ = m.Program().(*notebook).Propose(fmt.Append(nil, phase, n, i)) }) // most do not lead
			}
			g.Run(g.Between(0, time.Second))
		}
		for _, mend := range mends {
			mend()
		}
	}
	cutPower(old...)
	g.machines = slices.Concat(fresh, kept)
	g.restart()
	g.Run(5 * time.Second)
	g.expectRebuild(20 * time.Second)
}
