package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
)

// One operator runs the office and two of its six keepers, or one of fewer. It restores all those machines at once.

// Of three operators' keepers, the office's own and the second's have the last entry. The second's are dark at the restore.
func TestOperatorsRestoreWaitsForASecondOperatorThatIsDown(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	own, second, third := slices.Concat(keepers[:2]...), slices.Concat(keepers[2:4]...), slices.Concat(keepers[4:]...)
	g.Run(15 * time.Second)
	restore, mend := backUp(slices.Concat(g.machines, own)...), g.sever(g.machines, third)
	g.commit("saved")
	cutPower(slices.Concat(g.machines, second)...)
	mend()
	restore()
	g.expectStall(awaitsReading, 0, 1, 2)
	start(second[:3]...)
	g.expectRebuild(3 * time.Second)
}

// The second operator has been down for long, and the third is the slower. The office's own keepers include its parent.
func TestNoEntryRestsOnTheKeepersOfTheOfficesOwnOperator(t *testing.T) {
	g := newGroupIn(t, 1, sixKeepers)
	second, third, own := g.keepers[:6], g.keepers[6:12], g.keepers[12:]
	g.commit("a")
	cutPower(second...)
	g.keepBusy(5 * time.Second)
	g.Run(15 * time.Second)
	restore, mend := backUp(slices.Concat(g.machines, own)...), g.sever(g.machines, third)
	g.keepBusy(10 * time.Second)
	cutPower(g.machines...)
	mend()
	restore()
	g.expectRebuild(5 * time.Second)
}

// TestStormWithTheRestoreOfAnOperator has the other operators' keepers come and go, for long enough to be left out and taken back.
// The office's own operator then puts its machines back to any of those times, while some keepers are dark.
// Nobody gives an order before that. The group checks that nothing which counted is lost.
func TestStormWithTheRestoreOfAnOperator(t *testing.T) {
	federations := []*federationtest.Federation{sixKeepers, twoKeeperOffices, sixKeepers, federations[3], sixKeepers, fourKeeperOffices}
	shareOfSeeds(5).Each(t, func(t *testing.T, seed uint64) {
		g := newGroupIn(t, seed, federations[seed%uint64(len(federations))])
		keepers := slices.Collect(slices.Chunk(g.keepers, 3))
		g.Rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
		own, others := keepers[:1], keepers[1:]
		if len(keepers) == federation.MaxKeepers {
			own, others = keepers[:federation.MostOwnKeepers], keepers[federation.MostOwnKeepers:]
		}
		g.commit("a")
		kinds := append(slices.Sorted(maps.Keys(losses)), "restored", "restored", "restored")
		var strikes []func()
		mend := func() {}
		for range 3 {
			strikes = append(strikes, losses[world.Pick(g.World, kinds)](g, slices.Concat(g.machines, slices.Concat(own...))))
			mend()
			_, mend = g.severSome(others)
			g.keepBusy(200 * time.Millisecond)
			g.Run(g.Between(0, 6*time.Second))
			g.keepBusy(200 * time.Millisecond)
		}
		cutPower(g.machines...)
		mend()
		_, mend = g.severSome(others)
		world.Pick(g.World, strikes)()
		g.keepBusy(g.Between(0, 5*time.Second))
		mend()
		g.Run(10 * time.Second)
		for _, office := range own {
			if g.leader() == replica.NoLeader && g.says("have lost their copies") {
				_, _ = g.order(office[0], g.machines...)
			}
		}
		g.commit(fmt.Sprint("after the restore at ", g.Now()))
		g.settle()
	})
}
