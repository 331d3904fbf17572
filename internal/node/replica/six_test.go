package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/keeper"
	"referendum/internal/node/replica"
)

// These are the promises of an office with six keepers. No test here gives an order, unless its name says so.

var sixKeepers = newFederation(6, 3)

func newGroupOfSix(t *testing.T, seed uint64) (_ *group, keepers [][]*world.Machine) {
	g := newGroupIn(t, seed, sixKeepers)
	keepers = slices.Collect(slices.Chunk(g.keepers, 3))
	g.Rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	g.commit("a")
	return g, keepers
}

// oneOfEach returns one machine of each of some offices.
func (g *group) oneOfEach(offices [][]*world.Machine) (machines []*world.Machine) {
	for _, office := range offices {
		machines = append(machines, world.Pick(g.World, office))
	}
	return machines
}

func TestOfficeGoesOnAtOnceWithoutTwoKeepersAndAReplicaOfEveryOtherOffice(t *testing.T) {
	for seed := range uint64(12) {
		g, keepers := newGroupOfSix(t, seed)
		g.Run(time.Second)
		for _, m := range slices.Concat(keepers[0], keepers[1], g.oneOfEach(keepers[2:]), g.machines[seed%3:][:1]) {
			m.Kill()
		}
		g.await("a leader", 100*time.Millisecond, func() bool { return g.leader() != replica.NoLeader })
		g.propose(g.leader(), "b")
		g.await("a commit", 100*time.Millisecond, func() bool { return g.isCommitted("b") })
	}
}

// A keeper and a replica of two more fail at the moment at which the office loses its disks.
func TestOfficeStartsFromAnyDisksWithoutOneKeeper(t *testing.T) {
	for how, prepare := range losses {
		t.Run(how, func(t *testing.T) {
			g, keepers := newGroupOfSix(t, 1)
			strike := prepare(g, g.machines)
			g.commit("saved")
			cutPower(slices.Concat(keepers[0], keepers[1][:1], keepers[2][:1])...)
			strike()
			g.expectRebuild(3 * time.Second)
		})
	}
}

// Every office has lacked a replica for a while. A keeper then fails at the moment at which the office restarts.
func TestOfficeRestartsWithoutOneKeeperAndTheReplicasThatItHasLeftOut(t *testing.T) {
	for seed := range uint64(12) {
		g, keepers := newGroupOfSix(t, seed)
		cutPower(append(g.oneOfEach(keepers), g.machines[2])...)
		g.keepBusy(4 * time.Second)
		cutPower(slices.Concat(keepers[0], g.machines)...)
		start(g.machines[:2]...)
		g.expectService(3 * time.Second)
	}
}

func TestNothingCountsAtThreeOfSixKeepers(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	cutPower(slices.Concat(keepers[:3]...)...)
	g.propose(0, "b")
	g.expectStall("referendum leave-out", 0)
	start(keepers[0][1:]...)
	g.await("the commit", time.Second, func() bool { return g.isCommitted("b") })
}

func TestStartHearsFiveOfSixKeepers(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	cutPower(slices.Concat(keepers[:2]...)...)
	g.restart()
	g.expectStall(awaitsReading, 0, 1, 2)
	start(keepers[0][1:]...)
	g.expectRebuild(3 * time.Second)
}

// A restore to before the orders could then read just the four that were given up. A keeper on empty disks ends the stall.
func TestNoOrderLetsAnEntryCountAtTwoOfSixKeepers(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	cutPower(slices.Concat(keepers[2:]...)...)
	g.propose(0, "b")
	for _, keeper := range keepers[3:] {
		_, _ = g.order(keeper[0], g.machines...)
	}
	if g.expectStall("No order helps", 0, 1, 2); g.isCommitted("b") {
		t.Fatal("the entry has counted")
	}
	wipe(keepers[2]...)
	g.leaveOut(keepers[3][0], g.machines...)
	g.expectService(time.Second)
}

// Only the three keepers that an order has left hold the last entry. The others are back, and two of those three are dark.
func TestRestoreToBeforeAnOrderLosesNothing(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	g.Run(15 * time.Second)
	restore, mend := backUp(g.machines...), g.sever(g.machines, slices.Concat(keepers[3:]...))
	g.propose(0, "b")
	g.leaveOutAll(slices.Concat(keepers[3:]...), g.machines...)
	g.commit("saved")
	cutPower(slices.Concat(g.machines, keepers[0], keepers[1])...)
	mend()
	restore()
	g.expectStall(awaitsReading, 0, 1, 2)
	start(g.keepers...)
	g.expectRebuild(3 * time.Second)
}

func TestNoReplicaAdvisesAnOrderWhileNoKeeperIsWhole(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.minorities()...)
	g.keepBusy(5 * time.Second)
	cutPower(g.keepers[:3]...)
	g.propose(0, "b")
	g.expectStall("No order helps", 0, 1, 2)
	g.restart()
	g.expectStall("No order helps", 0, 1, 2)
}

func TestSlowReplicaInEveryKeeperDelaysNoEntry(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	for _, m := range g.oneOfEach(keepers) {
		m.Lag = 4 * time.Second
	}
	for n := range 200 {
		data := fmt.Sprint("entry ", n)
		g.propose(0, data)
		g.await("a commit", 100*time.Millisecond, func() bool { return g.isCommitted(data) })
		g.Run(100 * time.Millisecond)
	}
}

func TestFederationComesBackFromABlackoutWithoutOneKeeper(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	cutPower(slices.Concat(g.machines, g.keepers)...)
	start(slices.Concat(g.machines, keepers[1][1:], keepers[2][1:], slices.Concat(keepers[3:]...))...)
	g.expectRebuild(3 * time.Second)
}

// Only four keepers have the last entry. One of them loses it with the office, and another is dark.
func TestOfficeAndAKeeperLoseTheirDisksTogether(t *testing.T) {
	kinds := slices.Sorted(maps.Keys(losses))
	for _, own := range kinds {
		for _, theirs := range kinds {
			t.Run(own+", and its keeper "+theirs, func(t *testing.T) {
				g, keepers := newGroupOfSix(t, 1)
				strike, strikeKeeper := losses[own](g, g.machines), losses[theirs](g, keepers[0])
				mend := g.sever(g.machines, slices.Concat(keepers[4:]...))
				g.commit("saved")
				cutPower(slices.Concat(g.machines, keepers[1])...)
				mend()
				strikeKeeper()
				strike()
				if theirs != "restored" { // an empty keeper is as good as a second dark one
					g.Run(5 * time.Second)
					start(keepers[1]...)
				}
				g.expectRebuild(5 * time.Second)
			})
		}
	}
}

func TestKeepersThatDieOneAfterAnotherStopNothingUntilThreeAreLeft(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	for dead, keeper := range keepers[:3] {
		cutPower(keeper...)
		before := len(g.committed)
		if g.keepBusy(5 * time.Second); len(g.committed) < before+50 || len(g.node(g.leader()).LeftOut()) != dead+1 {
			t.Fatalf("without %d keepers, %d entries count, and the log leaves out %v", dead+1, len(g.committed)-before, g.node(g.leader()).LeftOut())
		}
		wipe(g.machines...)
		g.expectRebuild(3 * time.Second)
	}
	cutPower(keepers[3]...)
	g.propose(g.leader(), "b")
	g.expectStall("referendum leave-out", g.leader())

	start(g.keepers...)
	if g.keepBusy(5 * time.Second); len(g.node(g.leader()).LeftOut()) > 0 {
		t.Errorf("the log still leaves out %v", g.node(g.leader()).LeftOut())
	}
}

func TestOneOrderGoesOnWithoutThreeKeepersThatDieTogetherIfTheParentIsLeft(t *testing.T) {
	g := newGroupIn(t, 1, sixKeepers)
	g.commit("a")
	keepers := slices.Collect(slices.Chunk(g.keepers, 3))
	cutPower(slices.Concat(keepers[:3]...)...)
	g.propose(0, "b")
	g.expectStall("referendum leave-out", 0)
	g.leaveOut(keepers[0][0], g.machines...)
	wipe(g.machines...)
	g.expectRebuild(3 * time.Second)
}

// Every office has a dead replica. The others restart one by one, as in an upgrade, and each is made sure before the next goes.
func TestRestartsBesideDeadReplicasStopNothing(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	offices := append(slices.Clone(keepers), g.machines)
	for _, office := range offices {
		office[2].CutPower()
	}
	for _, office := range offices {
		for _, m := range office[:2] {
			m.Kill()
			m.Start()
			g.expectService(2 * time.Second)
			g.Run(time.Second)
		}
	}
}

// TestJointLossAmongSixKeepers has keepers come and go for long enough to be dropped and taken back, while the office fails over and
// restarts. The office and one keeper are then put back to any of those times. The group checks that nothing which counted is lost.
func TestJointLossAmongSixKeepers(t *testing.T) {
	shareOfSeeds(10).Each(t, func(t *testing.T, seed uint64) {
		g, keepers := newGroupOfSix(t, seed)
		kinds := append(slices.Sorted(maps.Keys(losses)), "restored", "restored")
		var strikes, keeperStrikes []func()
		for range 4 {
			strikes = append(strikes, losses[world.Pick(g.World, kinds)](g, g.machines))
			keeperStrikes = append(keeperStrikes, losses[world.Pick(g.World, kinds)](g, keepers[0]))
			_, mend := g.severSome(keepers)
			if m := world.Pick(g.World, slices.Concat(g.machines, g.machines, g.keepers)); g.Chance(0.7) {
				m.Kill()
				g.After(g.Between(0, 2*time.Second), m.Start)
			}
			g.keepBusy(200 * time.Millisecond)
			g.Run(g.Between(0, 6*time.Second))
			g.keepBusy(200 * time.Millisecond)
			mend()
		}
		g.Run(2 * time.Second)
		_, mend := g.severSome(keepers[1:])
		world.Pick(g.World, keeperStrikes)()
		world.Pick(g.World, strikes)()
		g.keepBusy(g.Between(0, 5*time.Second))
		mend()
		if g.Run(10 * time.Second); g.says("have lost their copies") { // the keeper was one of the last two or three
			_, _ = g.order(keepers[0][0], g.machines...)
		}
		g.commit(fmt.Sprint("after the loss at ", g.Now()))
		g.settle()
	})
}

// numbered returns the replicas with one number, of the office or of its keepers.
func numbered(machines []*world.Machine, replica int) []*world.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *world.Machine) bool { return m.ID.Replica != replica })
}

// Replicas 0 and 1 of every keeper have an entry. Then each 0 is dark, each 1 is put back to before it, and so is the office.
func TestOneOldDiskInEveryKeeperHidesNoRestoreOfTheOffice(t *testing.T) {
	g, _ := newGroupOfSix(t, 1)
	g.Run(15 * time.Second)
	restore, mend := backUp(slices.Concat(g.machines, numbered(g.keepers, 1))...), g.sever(g.machines, numbered(g.keepers, 2))
	g.commit("saved")
	cutPower(numbered(g.keepers, 0)...)
	restore()
	mend()
	g.expectStall(awaitsReading, 0, 1, 2)
	start(g.keepers...)
	g.expectRebuild(3 * time.Second)
}

// New machines take over while the old ones are cut off. They save an entry that two keepers never get, and fail. The old ones
// are still sure. They then reach those two and two more, in each of which an old disk stands in for the entry's copy.
func TestReplacedMachinesAreNotElectedPastAnEntryAtFourOfSixKeepers(t *testing.T) {
	g, keepers := newGroupOfSix(t, 1)
	g.Run(15 * time.Second)
	old, shared := g.machines, slices.Concat(keepers[2], keepers[3])
	deaf := slices.Concat(keepers[0], keepers[1], numbered(shared, 2))
	mend := g.sever(old, g.keepers)
	g.machines = g.Replace(old)
	g.sever(old, g.machines)
	g.Drop = func(e world.Event) bool {
		tell, isTell := keeperMessage[keeper.Tell](e)
		return isTell && !tell.Note.IsClaim() && isFor(e, deaf)
	}
	g.sever(numbered(shared, 2), slices.Concat(numbered(shared, 0), numbered(shared, 1)))
	restore := backUp(numbered(shared, 1)...)
	g.commit("of the new")
	cutPower(slices.Concat(g.machines, numbered(shared, 0), keepers[4], keepers[5])...)
	g.Drop = nil
	restore()
	mend()
	g.machines = old
	g.expectStall("")
}

// A voter hears only its candidate, and must not take the other voter for missing.
func TestNoVoterBlamesARunningReplicaForAStalledElection(t *testing.T) {
	for seed := range uint64(5) {
		g, keepers := newGroupOfSix(t, seed)
		cutPower(slices.Concat(keepers[:3]...)...)
		g.machines[0].Kill()
		g.machines[0].Start()
		for range 10 {
			if g.Run(3 * time.Second); g.says("a replica is missing") {
				t.Fatalf("seed %d: they say %+v, %+v and %+v", seed, g.node(0).Status(), g.node(1).Status(), g.node(2).Status())
			}
		}
		if !g.says("referendum leave-out") {
			t.Errorf("seed %d: replica 0 says %+v", seed, g.node(0).Status())
		}
	}
}
