package replica_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
)

// Release 0.11.0 let silence leave out one of two keepers, or four of six. Its lists do not say whether an order made them.

func newOlderFederation(towns, version int) *federationtest.Federation {
	spec := federationtest.Flat(slices.Repeat([]int{40}, towns)...)
	spec.Replicas, spec.Version = 3, version
	return federationtest.New(spec)
}

// eachShortList upgrades an office whose list has only keepers of its own operator left. The others are dark.
func eachShortList(t *testing.T, play func(g *group, own, dark []*world.Machine)) {
	for keepers, left := range map[int]int{2: 1, 6: 2} {
		g := newGroupIn(t, 1, newOlderFederation(keepers, federation.LineageVersion))
		dark, own := g.keepers[:3*(keepers-left)], g.keepers[3*(keepers-left):]
		g.commit("a")
		for i := range g.machines {
			g.node(i).WriteListsAsEarlier()
		}
		for office := range slices.Chunk(dark, 3) {
			g.loseForGood(office)
		}
		g.Run(15 * time.Second)
		g.restart()
		g.ordered = false
		play(g, own, dark)
	}
}

func TestListThatSilenceMadeTooShortLosesNoEntry(t *testing.T) {
	eachShortList(t, func(g *group, own, dark []*world.Machine) {
		restore := backUp(slices.Concat(g.machines, own)...)
		g.keepBusy(10 * time.Second)
		g.expectStall("referendum leave-out", 0, 1, 2)
		start(dark...)
		g.expectService(5 * time.Second)
		g.keepBusy(time.Second)
		cutPower(slices.Concat(g.machines, dark)...)
		restore() // to the short list
		g.expectStall(awaitsReading, 0, 1, 2)
		start(dark...)
		g.expectRebuild(5 * time.Second)
	})
}

func TestOrdersConfirmAShortListOnce(t *testing.T) {
	eachShortList(t, func(g *group, _, dark []*world.Machine) {
		g.leaveOutAll(dark, g.machines...)
		g.expectService(0)
		g.restart()
		g.expectRebuild(5 * time.Second)
	})
}

func TestShortListThatOrdersHaveMadeNeedsNoMoreUnderAnOlderManifest(t *testing.T) {
	g := newGroupIn(t, 1, newOlderFederation(2, federation.LineageVersion))
	g.commit("a")
	g.loseForGood(g.keepers[:3])
	g.restart()
	g.expectRebuild(5 * time.Second)
}
