package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/keeper"
)

// The landmarks of the old disks lie so far apart that a keeper's first piece ends before the two logs part.
func TestFetchGetsPastAPieceWithNothingNew(t *testing.T) {
	g := newGroup(t, 1, 3)
	for n := range 10 {
		g.commit(fmt.Sprint(n, strings.Repeat(".", 600<<10)))
	}
	g.Run(15 * time.Second)
	mend := g.sever(g.machines, g.keepers)
	for n := range 130 {
		g.propose(g.leader(), fmt.Sprint("never counts ", n))
	}
	g.Run(time.Second)
	restore := backUp(g.machines...)
	wipe(g.machines...)
	mend()
	g.expectRebuild(5 * time.Second)
	restore()
	g.expectRebuild(5 * time.Second)
}

func TestOneOldDiskEndsTheWaitBesideAnEmptyKeeper(t *testing.T) {
	for keepers := 1; keepers <= 3; keepers++ {
		g := newGroupIn(t, 1, newFederation(keepers, 3))
		g.commit("saved")
		g.settle()
		found := backUp(g.machines[0])
		wipe(slices.Concat(g.machines, g.keepers[:3])...)
		if keepers > 1 { // otherwise nobody knows of the loss
			g.expectStall("have lost their copies", 0, 1, 2)
		}
		found()
		g.expectRebuild(5 * time.Second)
	}
}

// Both copies of the last entry are gone, so only the other two disks can have it.
func TestOneOldDiskEndsNoWaitBesideTwoEmptyKeepers(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(15 * time.Second)
	found, mend := backUp(g.machines[0]), g.sever(g.machines, g.keepers[6:])
	g.commit("saved")
	wipe(slices.Concat(g.machines, g.keepers[:6])...)
	found()
	mend()
	g.expectStall("have lost their copies", 0, 1, 2)
}

func TestReplacedMachinesStayStoppedAfterARollingRestart(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	for _, m := range g.machines[1:] {
		m.Kill()
		m.Start()
		g.settle()
	}
	old, fresh := g.machines, g.Replace(g.machines)
	g.sever(old, fresh)
	mend := g.sever(old, g.keepers)
	g.machines = fresh
	g.expectRebuild(10 * time.Second)
	g.After(10*time.Second, old[0].Pause()) // so that one of the other two stands
	mend()
	g.Run(time.Minute)
	if g.machines = old; len(g.errs) > 0 || !g.says("other machines have gone on as this office") {
		t.Errorf("the old machines have not stopped, or start anew: %v", g.errs)
	}
}

func newGroupWithFullKeepers(t *testing.T) *group {
	g := newGroupIn(t, 1, newFederation(1, 3))
	g.commit("a")
	for _, m := range g.keepers {
		m.Disk.Capacity = 1
	}
	g.propose(0, strings.Repeat("b", 900<<10))
	return g
}

func TestLeaderStaysAndSaysThatItsKeepersAreFull(t *testing.T) {
	g := newGroupWithFullKeepers(t)
	if g.expectStall("are full", 0); g.node(0).Status().Term > 1 {
		t.Errorf("replica 0 says %+v", g.node(0).Status())
	}
	for _, m := range g.keepers {
		m.Disk.Capacity = 0
	}
	g.expectService(0)
}

func TestFullKeeperIsTriedEverMoreSeldom(t *testing.T) {
	g, pieces := newGroupWithFullKeepers(t), 0
	g.Run(time.Minute)
	g.Tap(func(e world.Event) {
		if tell, _ := keeperMessage[keeper.Tell](e); len(tell.Piece.Entries) > 0 {
			pieces++
		}
	})
	if g.Run(time.Minute); pieces > 6*len(g.keepers) {
		t.Errorf("the keepers got %d pieces in a minute", pieces)
	}
}

func TestKeeperThatStartsEmptyIsRefilledAtOnce(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(15 * time.Second)
	cutPower(g.keepers[:3]...)
	wipe(g.keepers[:3]...)
	g.Run(3 * time.Second)
	g.expectFullCopies()
}

// Two replicas of a keeper office take the claim on empty disks, and get their memory from the third only afterwards.
func TestCandidateAsksABlankKeeperAgain(t *testing.T) {
	groups, _ := startEveryOffice(t, world.New(1, federationtest.Opens), federations[3])
	g, keepers := groups[0], groups[1]
	g.settle()
	cutPower(groups[2].machines...)
	g.keepBusy(5 * time.Second)
	cutPower(slices.Concat(g.machines, keepers.machines[1:])...)
	mend := keepers.cutOff(0, 1, 2)
	g.Drop = func(e world.Event) bool {
		_, isTell := keeperMessage[keeper.Tell](e)
		return isTell
	}
	wipe(keepers.machines[1])
	start(g.machines...)
	g.Run(200 * time.Millisecond)
	wipe(keepers.machines[2])
	g.Drop = nil
	g.Run(2 * time.Second)
	mend()
	g.expectService(5 * time.Second)
}
