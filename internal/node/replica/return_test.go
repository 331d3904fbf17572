package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
)

func TestStartWaitsForAKeeperThatMayHaveBeenTakenBack(t *testing.T) {
	for keepers := 2; keepers <= 4; keepers++ {
		for _, how := range []string{"restored", "wiped"} {
			t.Run(fmt.Sprint(keepers, " keepers, ", how), func(t *testing.T) { restoreToBeforeAReturn(t, keepers, how) })
		}
	}
}

// restoreToBeforeAReturn backs up the office and its last keeper while the first is left out. Any others are cut off, and given up by
// order. The first comes back, and has the only copy that outlives the loss. It is silent then, and the others answer again.
func restoreToBeforeAReturn(t *testing.T, keepers int, how string) {
	g := newGroupIn(t, 1, withTwoToFourKeepers[keepers-2])
	n := len(g.keepers)
	first, others, last := g.keepers[:3], g.keepers[3:n-3], g.keepers[n-3:]
	g.commit("a")
	g.loseForGood(first)
	g.keepBusy(5 * time.Second)
	g.Run(15 * time.Second)
	strike, restoreKeeper := losses[how](g, g.machines), backUp(last...)
	if how == "restored" { // or else all is as after a power cut
		g.commit("b")
		g.Run(15 * time.Second)
	}
	mend := g.sever(g.machines, others)
	for office := range slices.Chunk(others, 3) {
		_, _ = g.order(office[0], g.machines...)
	}
	start(first...)
	g.keepBusy(5 * time.Second)
	g.commit("saved")

	cutPower(slices.Concat(g.machines, first)...)
	restoreKeeper()
	strike()
	mend()
	g.expectStall(awaitsReading, 0, 1, 2)
	start(first...)
	g.expectRebuild(5 * time.Second)
}

// The keeper that is left restarts while the office is idle, and is found current before the office loses its power.
func TestStartSkipsALeftOutKeeperOnTheWordOfOneThatWasAssured(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	g.loseForGood(g.keepers[:3])
	g.keepBusy(5 * time.Second)
	for _, m := range g.keepers[3:] {
		m.Kill()
		m.Start()
	}
	g.Run(2 * time.Second)
	g.restart()
	g.expectService(3 * time.Second)
}

// One of three offices is dead. The second restarts, and so does the third as soon as the second is ready.
func TestKeeperIsAssuredByTheTimeThatItIsReady(t *testing.T) {
	for seed := range uint64(10) {
		groups, offices := startEveryOffice(t, world.New(seed, federationtest.Opens), twoKeeperOffices)
		g, last := groups[0], groups[2]
		g.Run(5 * time.Second)
		for _, m := range offices[1] {
			m.Kill()
		}
		g.leaveOut(offices[1][0], g.machines...)
		last.leaveOut(offices[1][0], last.machines...)
		g.Run(time.Minute)
		for _, m := range last.machines {
			m.Kill()
		}
		g.Run(g.Between(time.Second, 2*time.Second))
		start(last.machines...)
		last.settle()
		g.restart()
		g.expectService(3 * time.Second)
	}
}

// The restored keeper hears the leader, and none of the entries that it has lost get through.
func TestRestoredKeeperIsNotAssuredBeforeItIsRefilled(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	first, last := g.keepers[:3], g.keepers[3:]
	g.loseForGood(first)
	g.keepBusy(5 * time.Second)
	restore, restoreKeeper := backUp(g.machines...), backUp(last...)
	g.commit(largeEntry)
	g.thinLineTo(last)
	restoreKeeper()
	g.Run(time.Second)
	restore()
	g.expectStall(awaitsReading, 0, 1, 2)
}

var largeEntry = strings.Repeat("b", 1<<20)

// thinLineTo lets some keepers answer every call, while no large entry gets through to them.
func (g *group) thinLineTo(keepers []*world.Machine) {
	g.Drop = func(e world.Event) bool { return e.Message == host.KindCopy && isFor(e, keepers) }
}

// A keeper that answers can take the second copy, so only the officials may give that up.
func TestOneOfTwoKeepersThatOnlyLagsIsWaitedForUntilAnOrder(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	g.thinLineTo(g.keepers[:3])
	g.propose(0, largeEntry)
	g.expectStall("Keepers in [M1] take entries too slowly", 0)
	g.leaveOut(g.keepers[0], g.machines...)
	g.await("the commit", time.Second, func() bool { return g.isCommitted(largeEntry) })
	for range 20 {
		before := len(g.committed)
		if g.keepBusy(time.Second); len(g.committed) < before+10 {
			t.Fatalf("only %d of 10 entries have counted", len(g.committed)-before)
		}
	}
}

// Had it been left out, it could be taken back only with the help of the one that has failed.
func TestKeeperThatHasLaggedCountsWhenAnotherFails(t *testing.T) {
	for _, f := range withTwoToFourKeepers[:2] {
		g := newGroupIn(t, 1, f)
		g.commit("a")
		g.thinLineTo(g.keepers[:3])
		if len(g.keepers) > 6 {
			g.commit(largeEntry)
		} else { // the office waits for the second of two keepers
			g.propose(0, largeEntry)
		}
		g.keepBusy(15 * time.Second)
		cutPower(g.keepers[3:6]...)
		if g.Drop = nil; len(g.keepers) == 6 {
			g.leaveOut(g.keepers[3], g.machines...)
		}
		g.expectService(time.Second)
	}
}

// The order's leap of terms is no row of fruitless elections. One replica of that keeper answers only once the first has begun.
func TestOrderOverlooksNoKeeperThatAnswersInTheElection(t *testing.T) {
	g, restore := onlyOneOfficeHears(t, false, 0)
	cutPower(g.keepers[1:3]...)
	g.restoreByOrderWhileTheFirstKeeperIsLate(restore, g.keepers[0])
}

// The entry's one keeper is dark, and two replicas of the other are restored.
func TestOrderOverlooksNoReplicaOfAnotherKeeper(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(15 * time.Second)
	restore, mend := backUp(slices.Concat(g.machines, g.keepers[1:3])...), g.sever(g.machines, g.keepers[6:])
	g.commit("saved")
	cutPower(g.machines...)
	mend()
	cutPower(g.keepers[3:6]...)
	g.sever(g.keepers[:1], g.keepers[1:3])
	g.restoreByOrderWhileTheFirstKeeperIsLate(restore, g.keepers[3])
}

func (g *group) restoreByOrderWhileTheFirstKeeperIsLate(restore func(), skipped *world.Machine) {
	for _, m := range g.keepers[3:] {
		m.Lag = 20 * time.Millisecond
	}
	answers := false
	g.Drop = func(e world.Event) bool {
		answer, _ := keeperMessage[keeper.Answer](e)
		answers = answers || answer.Report != nil
		return e.Machine == g.keepers[0].ID && !answers
	}
	restore()
	for i := range g.machines {
		g.node(i).due = 0 // the order lets it be ready without the entry
	}
	_, _ = g.order(skipped, g.machines...)
	start(g.keepers...)
	g.expectRebuild(10 * time.Second)
}

// Of three keepers one is gone, so only the officials can give up the second copy.
func TestKeeperOnAThinLineIsNamedAndCanBeLeftOutByOrder(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[3:6]...)
	g.keepBusy(5 * time.Second)
	g.thinLineTo(g.keepers[:3])
	g.propose(0, largeEntry)
	g.expectStall("Keepers in [M1] take entries too slowly", 0)
	if g.machines[0].Turn(g.node(0).LineIsBusy); !g.says("the silent ones are in the offices [M2]") {
		t.Errorf("it says %+v", g.node(0).Status())
	}
	g.leaveOut(g.keepers[0], g.machines...)
	g.expectService(time.Second)
}

// TestKeepersComeAndGo has keepers fail or lag for long, so that they are left out, also by order, and taken back. The office and one keeper
// are then put back to any of those times, while others are silent. The group checks that nothing which counted is lost.
func TestKeepersComeAndGo(t *testing.T) {
	seeds := seeds
	if seeds == defaultSeeds {
		seeds.To /= 5
	}
	seeds.Each(t, func(t *testing.T, seed uint64) {
		g := newGroupIn(t, seed, withTwoToFourKeepers[seed%3])
		keepers := slices.Collect(slices.Chunk(g.keepers, 3))
		g.Rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
		g.commit("a")
		how := world.Pick(g.World, slices.Sorted(maps.Keys(losses)))
		var strikes, restores []func()
		for range 2 {
			away, mend := g.severSome(keepers[1:])
			if g.Chance(0.3) {
				g.thinLineTo(world.Pick(g.World, keepers[1:]))
				g.propose(max(0, g.leader()), fmt.Sprint(g.Now(), largeEntry[:40<<10]))
			}
			g.keepBusy(300 * time.Millisecond)
			g.Run(g.Between(0, 6*time.Second))
			for _, office := range away {
				if g.Chance(0.5) {
					_, _ = g.order(office[0], g.machines...)
				}
			}
			strikes, restores = append(strikes, losses[how](g, g.machines)), append(restores, backUp(keepers[0]...))
			g.Drop = nil
			mend()
		}
		g.Run(5 * time.Second)
		g.commit("saved")
		g.Run(15 * time.Second)

		cutPower(g.machines...)
		g.After(g.Between(0, 10*time.Second), g.sever(g.machines, slices.Concat(keepers[1+g.Rand.IntN(len(keepers)-1):]...)))
		world.Pick(g.World, restores)()
		world.Pick(g.World, strikes)()
		g.Run(15 * time.Second)
		g.expectRebuild(10 * time.Second)
	})
}

// In the first outage the followers have called that keeper in vain, and never since.
func TestSecondOutageOfAKeeperUnseatsNoLeader(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	for range 3 {
		cutPower(g.keepers[:3]...)
		g.keepBusy(5 * time.Second)
		start(g.keepers[:3]...)
		g.keepBusy(5 * time.Second)
	}
	if len(g.leaders) != 1 {
		t.Errorf("the leaders by term were %v", g.leaders)
	}
}
