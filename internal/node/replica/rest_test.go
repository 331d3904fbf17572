package replica_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
)

// stopInTurn leaves time for an election between one stop and the next.
func (g *group) stopInTurn() {
	for _, m := range g.machines {
		m.Stop()
		g.Run(100 * time.Millisecond)
	}
}

// Its disks cannot be told from a backup that was made after that stop.
func TestOfficeThatWasStoppedInGoodOrderNeedsAnOrderToStartWithoutAKeeperOffice(t *testing.T) {
	for _, size := range []int{3, 5} {
		g := newGroup(t, 1, size)
		g.commit("a")
		g.Run(time.Second)
		g.stopInTurn()
		cutPower(g.keepers[:size]...)
		start(g.machines...)
		g.expectStall(awaitsReading, 0, 1, 2)
		g.leaveOut(g.keepers[0], g.machines...)
		g.expectService(2 * time.Second)
	}
}

// The office goes on after its backup. The only keeper office with its last entry is then away, and the others may have an earlier one to give.
func TestRestoreOfAColdBackupIsNoticed(t *testing.T) {
	for _, othersHaveMore := range []bool{true, false} {
		g := newGroup(t, 1, 3)
		g.commit("a")
		g.Run(time.Second)
		g.stopInTurn()
		restore, forget := backUp(g.machines...), backUp(g.keepers[3:]...)
		start(g.machines...)
		g.commit("b")
		g.Run(15 * time.Second)
		mend := g.commitAtFirstKeeper("saved")
		if cutPower(g.keepers[:3]...); !othersHaveMore {
			forget()
		}
		restore()
		mend()
		g.expectStall(awaitsReading, 0, 1, 2)
		start(g.keepers...)
		g.expectRebuild(3 * time.Second)
	}
}

// Every keeper answers, and one of their offices gets no claim.
func TestWholeRestartWaitsUntilAReadingHoldsItsClaim(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(time.Second)
	g.stopInTurn()
	g.Drop = func(e world.Event) bool {
		const kindAsk = 1
		return e.Message == host.KindKeeper && e.Body[1] != kindAsk && isFor(e, g.keepers[3:6])
	}
	start(g.machines...)
	g.expectStall("")
	g.Drop = nil
	g.expectService(2 * time.Second)
}

// No keeper knows of a term beyond that of the last copy.
func TestBackupsOfOneReplicaAtATimeAreNoRest(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	var restores []func()
	for i := range g.machines {
		if i == 2 && g.leader() == 2 {
			t.Fatal("the last to stop leads")
		}
		m := g.machines[i]
		m.Stop()
		restores = append(restores, backUp(m))
		g.awaitLeader()
		m.Start()
		g.settle()
		g.Run(time.Second)
	}
	mend := g.commitAtFirstKeeper("saved")
	mend()
	cutPower(slices.Concat(g.machines, g.keepers[:3])...)
	for _, restore := range restores {
		restore()
	}
	g.expectStall("waiting to hear that its disk is not old", 0, 1, 2)
}

// Only the leader's disk has a list that takes half of the keepers back. The others go on without that list, and without that half.
func TestRestTrustsNoOfficeThatAnyDiskLeavesOut(t *testing.T) { eachHalf(t, restWithAListOnOneDisk) }

func restWithAListOnOneDisk(_ *testing.T, g *group, near, far []*world.Machine) {
	g.settle()
	g.loseForGood(far)
	g.keepBusy(5 * time.Second)
	g.machines[1].Stop()
	g.machines[2].Stop()
	start(far...)
	g.Run(time.Second)
	g.machines[0].Stop()
	cutPower(far...)
	restore := backUp(g.machines...)
	start(g.machines[1:]...)
	if onlyOneOffice := len(near) == 3; onlyOneOffice {
		g.expectStall("waiting for an answer from replicas [0]", 1, 2)
		start(slices.Concat(g.machines, far)...)
		g.expectService(5 * time.Second)
		return
	}
	g.commit("saved")
	cutPower(near...)
	start(far...)
	restore()
	g.expectStall("waiting to hear that its disk is not old", 0, 1, 2)
}

// Replica 2 is cut off while the others are copied and go on. It hears of their term from a keeper, and is copied then.
func TestTermThatARestingReplicaHadOnlyHeardOfIsNoExcuse(t *testing.T) {
	eachHalf(t, restInAHeardOfTerm)
}

func restInAHeardOfTerm(_ *testing.T, g *group, near, far []*world.Machine) {
	g.commit("a")
	g.Run(time.Second)
	mend := g.cutOff(2, 0, 1)
	g.machines[0].Stop()
	g.machines[1].Stop()
	restore := backUp(g.machines[:2]...)
	g.Drop = func(e world.Event) bool {
		const kindTell = 2
		return e.Message == host.KindKeeper && e.Body[1] == kindTell && isFor(e, far)
	}
	start(g.machines[:2]...)
	g.commitThrough(near, "saved")
	g.Run(5 * time.Second)
	g.machines[2].Stop()
	cutPower(near...)
	g.Drop = nil
	mend()
	restore()
	g.machines[2].Start()
	if g.suffices(near) {
		g.expectStall("waiting to hear that its disk is not old", 0, 1, 2)
	}
	g.keepBusy(5 * time.Second)
	start(near...)
	g.expectRebuild(5 * time.Second)
}

// A server lets its work end before it closes the replica, but gives that no turn in which to hear of it.
func TestOfficeThatWasStoppedWhileItWroteStartsAgain(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(time.Second)
	g.machines[0].Disk.Mishap = func(name string, op world.Op) world.Mishap {
		if name == disklog.LogFile && op == world.Sync {
			g.machines[0].Disk.Mishap = nil
			g.After(0, g.machines[0].Stop)
		}
		return world.None
	}
	g.propose(0, "b")
	g.Run(100 * time.Millisecond)
	g.stopInTurn()
	cutPower(g.keepers[:3]...)
	start(g.machines...)
	g.leaveOut(g.keepers[0], g.machines...)
	g.expectService(2 * time.Second)
}
