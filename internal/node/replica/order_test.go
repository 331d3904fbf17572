package replica_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/keeper"
	"referendum/internal/node/replica"
)

// order gives some replicas the order to leave out a machine's office, as the officials' command does, for up to 20 s.
// It accepts a loss only where the office refuses a plain order, and then demands the mark.
func (g *group) order(keeper *world.Machine, replicas ...*world.Machine) (done bool, err error) {
	return g.orderFor(map[*world.Machine]uint64{}, keeper, replicas...)
}

// orderFor is order for given occasions. It adds those that are missing.
func (g *group) orderFor(occasions map[*world.Machine]uint64, keeper *world.Machine, replicas ...*world.Machine) (done bool, err error) {
	g.ordered = true
	acceptedLoss, marks := false, g.lossMarks()
	for end := g.Now() + 20*time.Second; !done && err == nil && g.Now() < end; g.Run(250 * time.Millisecond) {
		for _, m := range replicas {
			m.Turn(func() {
				n := m.Program().(*notebook)
				occasions[m] = cmp.Or(occasions[m], n.Occasion())
				isOut, refusal := n.LeaveOut(keeper.ID.Office, occasions[m], g.acceptsLoss)
				if errors.Is(refusal, replica.ErrMayLoseEntries) && !g.refusesLoss {
					isOut, refusal = n.LeaveOut(keeper.ID.Office, occasions[m], true)
					acceptedLoss = true
				}
				done, err = done || isOut, errors.Join(err, refusal)
			})
		}
	}
	if done && acceptedLoss && g.lossMarks() == marks {
		g.t.Error("the office has gone on by an order that had to accept a loss, and its log does not say so")
	}
	return done, err
}

func (g *group) leaveOut(keeper *world.Machine, replicas ...*world.Machine) {
	g.t.Helper()
	if done, err := g.order(keeper, replicas...); !done || err != nil {
		g.t.Fatalf("the order is not carried out: %v; replica 0 says %+v", err, g.node(0).Status())
	}
}

// leaveOutAll gives an order for each office of some keepers, one after another. The last must be carried out.
func (g *group) leaveOutAll(keepers []*world.Machine, replicas ...*world.Machine) {
	g.t.Helper()
	offices := slices.Collect(slices.Chunk(keepers, len(g.machines)))
	for _, office := range offices[:len(offices)-1] {
		_, _ = g.order(office[0], replicas...)
	}
	g.leaveOut(offices[len(offices)-1][0], replicas...)
}

// loseForGood cuts the power of some keeper offices, and has the officials leave them out.
func (g *group) loseForGood(keepers []*world.Machine) {
	g.t.Helper()
	cutPower(keepers...)
	g.leaveOutAll(keepers, g.machines...)
}

func (g *group) restart() {
	cutPower(g.machines...)
	start(g.machines...)
}

func TestOrderLeavesOutAllKeepersButOne(t *testing.T) {
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.commit("a")
	g.loseForGood(g.keepers[:9])
	g.restart()
	g.expectRebuild(2 * time.Second)
	cutPower(g.keepers[9:]...)
	g.Run(2 * time.Second)
	if _, err := g.order(g.keepers[9], g.machines...); !errors.Is(err, replica.ErrLastKeeper) {
		t.Errorf("the order for the last keeper gives %v", err)
	}
}

func TestOfficeStartsAfterABlackoutWithoutAKeeperOnceEveryReplicaHasTheOrder(t *testing.T) {
	for _, size := range []int{3, 5} {
		g := newGroup(t, 1, size)
		g.commit("a")
		cutPower(g.keepers[:size]...)
		g.restart()
		g.expectStall("referendum leave-out", 0, 1, 2)
		g.machines[0].Kill()
		if done, err := g.order(g.keepers[0], g.machines[1:]...); done || err != nil || g.node(1).Status().Ready {
			t.Fatalf("the order has had an effect without replica 0; error: %v", err)
		}
		g.machines[0].Start()
		g.leaveOut(g.keepers[0], g.machines...)
		g.expectRebuild(time.Second)
		wipe(g.machines...) // the list needs no second order
		g.expectRebuild(2 * time.Second)
	}
}

func TestNewOfficeStartsWithoutItsParentByOrder(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(2, 3))
	cutPower(g.keepers[3:]...)
	g.expectStall(awaitsReading, 0, 1, 2)
	g.leaveOut(g.keepers[3], g.machines...)
	g.commit("saved")
	wipe(g.machines...)
	g.expectRebuild(2 * time.Second)
}

// The parent and the first keeper have the office's first entries, and the others have none. They are most of those who are left.
func TestOrderLetsNoWipedOfficePassForANewOne(t *testing.T) {
	g := newGroupIn(t, 1, fourKeeperOffices)
	g.Drop = func(e world.Event) bool {
		tell, _ := keeperMessage[keeper.Tell](e)
		return !tell.Note.IsClaim() && isFor(e, g.keepers[3:9])
	}
	g.await("the first entry", 5*time.Second, func() bool { return len(g.committed) > 0 })
	cutPower(slices.Concat(g.keepers[:3], g.keepers[9:])...)
	wipe(g.machines...)
	g.Drop = nil
	if done, err := g.order(g.keepers[9], g.machines...); done || err != nil {
		t.Errorf("the order has had an effect; error: %v", err)
	}
}

func TestOfficeThatIsWipedWithAKeeperGoesOnByOrder(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("saved")
	g.Run(15 * time.Second)
	wipe(slices.Concat(g.machines, g.keepers[:3])...)
	g.expectStall("have lost their copies", 0, 1, 2)
	g.leaveOut(g.keepers[0], g.machines...)
	g.expectRebuild(time.Second)
	if _, err := g.order(g.keepers[3], g.machines...); !errors.Is(err, replica.ErrKeeperIsThere) {
		t.Errorf("the order for a sound keeper gives %v", err)
	}
}

// The officials take a keeper for gone that alone has the last entry of their restored office, and is slow to give it.
func TestMistakenOrderLosesNothingThatTheKeeperIsThereToName(t *testing.T) {
	g, restore := onlyOneOfficeHears(t, false, time.Second)
	g.Drop, g.acceptsLoss = isFetch, true
	restore()
	if done, err := g.order(g.keepers[0], g.machines...); done || err != nil {
		t.Errorf("the order has had an effect; error: %v", err)
	}
	g.Drop = nil
	g.expectRebuild(20 * time.Second)
}

func TestKeeperThatWasLeftOutByOrderIsTakenBack(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.loseForGood(g.keepers[:6])
	start(g.keepers...)
	g.keepBusy(3 * time.Second)
	cutPower(g.keepers[6:]...)
	g.expectService(time.Second)
}

// The office was in the middle of an election that needed a reading.
func TestKeeperThatIsRebuiltEmptyEndsTheWaitAfterABlackout(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Drop = func(e world.Event) bool { return raftMessage(e).GetType() == pb.MsgApp }
	g.restart()
	g.Run(10 * time.Millisecond)
	rewind := backUp(g.machines[0])
	g.Run(time.Second)
	cutPower(slices.Concat(g.machines, g.keepers[:3])...)
	g.Drop = nil
	rewind()
	start(g.machines...)
	g.expectStall(awaitsReading, 0, 1, 2)
	wipe(g.keepers[:3]...)
	g.expectRebuild(3 * time.Second)
}

// The keeper comes back after the order, and alone holds an entry when the office is restored. It is silent then.
func TestCopyOfAnOrderExcusesNoLaterRestore(t *testing.T) {
	g, signed := newGroup(t, 1, 3), map[*world.Machine]uint64{}
	g.commit("a")
	keeper := g.keepers[:3]
	cutPower(keeper...)
	g.restart()
	if done, err := g.orderFor(signed, keeper[0], g.machines...); !done || err != nil {
		t.Fatalf("the order is not carried out: %v", err)
	}
	start(keeper...)
	g.keepBusy(3 * time.Second)
	g.Run(15 * time.Second)
	restore, mend := backUp(g.machines...), g.commitAtFirstKeeper("saved")
	cutPower(keeper...)
	restore()
	mend()
	if _, err := g.orderFor(signed, keeper[0], g.machines...); !errors.Is(err, replica.ErrOtherOccasion) {
		t.Errorf("the copy gives %v", err)
	}
	start(keeper...)
	g.expectRebuild(3 * time.Second)
}

func TestOrderEndsWithTheLeaderThatCarriedItOut(t *testing.T) {
	g, signed := newGroup(t, 1, 3), map[*world.Machine]uint64{}
	g.commit("a")
	cutPower(g.keepers[:3]...)
	if done, err := g.orderFor(signed, g.keepers[0], g.machines...); !done || err != nil {
		t.Fatalf("the order is not carried out: %v", err)
	}
	start(g.keepers...)
	g.keepBusy(3 * time.Second)
	g.machines[0].Kill()
	g.expectService(time.Second)
	if _, err := g.orderFor(signed, g.keepers[0], g.machines[1]); !errors.Is(err, replica.ErrOtherOccasion) {
		t.Errorf("the copy gives %v", err)
	}
}

func TestOfficeThatCannotStartKeepsOneOrderUntilTheNextComes(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[:6]...)
	g.restart()
	if done, err := g.order(g.keepers[0], g.machines...); done || err != nil {
		t.Fatalf("one order has had an effect; error: %v", err)
	}
	g.Run(5 * time.Minute)
	g.leaveOut(g.keepers[3], g.machines...)
	g.expectRebuild(time.Second)
}

// The same leader goes on, and the keeper fails again.
func TestOrderEndsOnceItsKeeperIsBack(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	cutPower(g.keepers[:3]...)
	g.leaveOut(g.keepers[0], g.machines...)
	start(g.keepers...)
	g.keepBusy(3 * time.Second)
	g.Run(time.Second)
	cutPower(g.keepers[:3]...)
	g.propose(0, "b")
	g.expectStall("referendum leave-out", 0)
}

// The office changes leaders while it reaches only one keeper, burns, and is rebuilt from the other by order. That happens twice.
func TestChainThatAnOrderAbandonedReplacesNoLaterEntry(t *testing.T) {
	for _, c := range []struct{ burnsAgain, clockless bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		g := newGroupIn(t, 1, twoKeeperOffices)
		g.commit("a")
		for round := range 2 {
			g.Run(15 * time.Second)
			skipped, other := g.keepers[3*round:][:3], g.keepers[3*(1-round):][:3]
			if c.clockless { // one keeper then knows of both orders
				skipped, other = g.keepers[:3], g.keepers[3:]
			}
			kept, leaders, mend := len(g.committed), maps.Clone(g.leaders), g.sever(g.machines, other)
			g.leaveOut(other[0], g.machines...)
			for range 6 {
				leader := g.machines[g.awaitLeader()]
				leader.Kill()
				leader.Start()
				g.Run(5 * time.Second)
			}
			cutPower(skipped...)
			g.committed, g.leaders = g.committed[:kept], leaders // the order gives up the first entries of those terms
			g.clockless = c.clockless
			wipe(g.machines...)
			mend()
			g.leaveOut(skipped[0], g.machines...)
			g.commit(fmt.Sprint("after order ", round))
			if start(skipped...); c.burnsAgain {
				wipe(g.machines...)
			}
			g.Run(5 * time.Second)
			g.expectRebuild(time.Second)
		}
	}
}

// One keeper is left out for good, and the other is rebuilt while the office has no power.
func TestOrderStartsASoundOfficeWhoseLastKeeperIsEmpty(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("saved")
	cutPower(g.keepers[:3]...)
	g.leaveOut(g.keepers[0], g.machines...)
	cutPower(g.machines...)
	wipe(g.keepers[3:]...)
	start(g.machines...)
	g.expectStall("referendum leave-out", 0, 1, 2)
	g.leaveOut(g.keepers[0], g.machines...)
	g.expectRebuild(time.Second)
}

func newGroupWhoseKeepersFailInTurn(t *testing.T) *group {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[:3]...)
	g.keepBusy(10 * time.Second)
	cutPower(g.keepers[3:6]...)
	start(g.keepers[:3]...)
	return g
}

func TestOrderLetsAKeeperThatIsBackStandInForAnother(t *testing.T) {
	g := newGroupWhoseKeepersFailInTurn(t)
	g.leaveOut(g.keepers[3], g.machines...)
	g.keepBusy(3 * time.Second)
	if g.expectService(0); len(g.node(0).LeftOut()) != 1 {
		t.Errorf("the log leaves out %v", g.node(0).LeftOut())
	}
}

// The officials try to give up both keepers. The first is back long before the one that has the entry.
func TestOfficeThatCannotStartTakesNoOrderForItsLastKeeper(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	g.loseForGood(g.keepers[:3])
	g.commit("saved")
	cutPower(g.keepers...)
	wipe(g.machines...)
	if done, err := g.order(g.keepers[0], g.machines...); done || err != nil {
		t.Fatalf("the first order has had an effect; error: %v", err)
	}
	if _, err := g.order(g.keepers[3], g.machines...); !errors.Is(err, replica.ErrLastKeeper) {
		t.Errorf("the order for the last keeper gives %v", err)
	}
	start(g.keepers[:3]...)
	g.expectStall(awaitsReading, 0, 1, 2)
	start(g.keepers...)
	g.expectRebuild(3 * time.Second)
}

// The officials have named the wrong one of two dark keepers.
func TestOrderSkipsNoKeeperThatIsBack(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	cutPower(g.keepers...)
	g.restart()
	if done, err := g.order(g.keepers[0], g.machines...); done || err != nil {
		t.Fatalf("the order has had an effect; error: %v", err)
	}
	start(g.keepers[:3]...)
	g.expectStall(awaitsReading, 0, 1, 2)
	orderedAt := g.Now()
	if g.leaveOut(g.keepers[3], g.machines...); g.Now()-orderedAt > 4*time.Second {
		t.Errorf("the second order took %v", g.Now()-orderedAt)
	}
	g.expectRebuild(0)
}

// No keeper is gone: the restored office's own network is down. Its links come up one after another.
func TestOrderSkipsNoKeeperThatOnlyTheOfficesOwnOutageHasSilenced(t *testing.T) {
	g, restore := onlyOneOfficeHears(t, false, 0)
	mendFirst, mendOthers := g.sever(g.machines, g.keepers[:3]), g.sever(g.machines, g.keepers[3:])
	restore()
	if done, err := g.order(g.keepers[0], g.machines...); done || err != nil {
		t.Fatalf("the order has had an effect; error: %v", err)
	}
	mendOthers()
	g.After(2*time.Second, mendFirst)
	g.expectRebuild(5 * time.Second)
}

func TestOfficeThatHearsNoKeeperAdvisesNoOrder(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		g := newGroup(t, 1, 3)
		g.commit("a")
		if g.sever(g.machines, g.keepers); restarts {
			g.restart()
		}
		g.propose(0, "b")
		if g.expectStall("this office's own network", 0); g.says("leave-out") {
			t.Errorf("it says %+v", g.node(0).Status())
		}
	}
}

func TestKeepersWhoseAnswersQueueOnTheOfficesOwnLineAreNotCalledSilent(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	for _, m := range g.keepers {
		m.Lag = time.Minute
	}
	for range 10 {
		g.machines[0].Turn(g.node(0).LineIsBusy)
		g.keepBusy(time.Second)
	}
	s := g.node(0).Status()
	for _, text := range []string{s.Waiting, s.Alarm} {
		if !strings.Contains(text, "is full") || strings.Contains(text, "silent") || strings.Contains(text, "leave-out") {
			t.Errorf("it says %q", text)
		}
	}
}

// The office waits for two keepers. The one that was given up is back with the last entry, and fails again before it has sent that.
func TestOrderEndsOnceItsKeeperHasShownThatItHasMore(t *testing.T) {
	g, restore := onlyOneOfficeHears(t, false, 0)
	cutPower(g.keepers[:6]...)
	restore()
	_, _ = g.order(g.keepers[0], g.machines...)
	g.Drop = isFetch
	start(g.keepers...)
	g.Run(time.Second)
	for _, m := range g.keepers[:3] {
		m.Kill()
	}
	g.Drop = nil
	_, _ = g.order(g.keepers[0], g.machines...) // its sender may still be repeating it
	g.expectStall("fetching its log", 0, 1, 2)
	start(g.keepers...)
	g.expectRebuild(5 * time.Second)
}

// TestOrdersGiveUpOnlyWhomTheyName puts an office and one keeper back to a time when others were left out. All but one of the rest
// are dark, and given up by order. That one has every entry, and is late. The group checks that nothing which counted is lost.
func TestOrdersGiveUpOnlyWhomTheyName(t *testing.T) {
	seeds := seeds
	if seeds == defaultSeeds {
		seeds.To /= 5
	}
	seeds.Each(t, func(t *testing.T, seed uint64) {
		g := newGroupIn(t, seed, withTwoToFourKeepers[1+seed%2])
		keepers := slices.Collect(slices.Chunk(g.keepers, 3))
		g.Rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
		struck, late, dark := keepers[0], keepers[1], keepers[2:]
		g.commit("a")
		_, mend := g.severSome(keepers)
		g.keepBusy(300 * time.Millisecond)
		g.Run(g.Between(0, 15*time.Second))
		kinds := append(slices.Sorted(maps.Keys(losses)), "restored", "restored")
		strikeOffice, strikeKeeper := losses[world.Pick(g.World, kinds)](g, g.machines), losses[world.Pick(g.World, kinds)](g, struck)
		mend()
		g.Run(5 * time.Second)
		g.commit("saved")
		g.Run(15 * time.Second)

		cutPower(slices.Concat(dark...)...)
		mend = g.sever(g.machines, late)
		strikeKeeper()
		strikeOffice()
		for _, office := range dark {
			_, _ = g.order(office[0], g.machines...)
		}
		mend()
		start(g.keepers...)
		if g.Run(5 * time.Second); g.leader() == replica.NoLeader {
			_, _ = g.order(struck[0], g.machines...) // it is empty
		}
		g.expectRebuild(5 * time.Second)
	})
}

func newGroupWithOneKeeperLeft(t *testing.T) *group {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	g.loseForGood(g.keepers[:3])
	g.keepBusy(5 * time.Second)
	return g
}

func TestOfficeWhoseLastKeeperIsGoneAdvisesWhatWorks(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		g := newGroupWithOneKeeperLeft(t)
		cutPower(g.keepers[3:]...)
		if start(g.keepers[:3]...); restarts {
			g.restart()
		}
		g.propose(0, "b")
		if g.expectStall("have it rebuilt", 0); g.says("leave-out") {
			t.Errorf("it says %+v", g.node(0).Status())
		}
		wipe(g.keepers[3:]...)
		g.expectRebuild(5 * time.Second)
	}
}

func TestOfficeWhoseListedKeepersAreAllGoneAdvisesWhatWorks(t *testing.T) {
	g := newGroupWhoseKeepersFailInTurn(t)
	cutPower(g.keepers[6:]...)
	g.propose(0, "b")
	g.expectStall("have it rebuilt", 0)
	wipe(g.keepers[6:]...)
	g.expectStall("referendum leave-out", 0)
	g.leaveOut(g.keepers[3], g.machines...)
	g.expectRebuild(time.Second)
}

// The keeper that the officials had named is rebuilt, and the other is the one that is gone.
func TestOrderForTheLastKeeperReplacesOneForAKeeperThatIsBackEmpty(t *testing.T) {
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("saved")
	cutPower(g.keepers...)
	g.restart()
	_, _ = g.order(g.keepers[0], g.machines...)
	wipe(g.keepers[:3]...)
	g.expectStall(awaitsReading, 0, 1, 2)
	g.leaveOut(g.keepers[3], g.machines...)
	g.expectRebuild(time.Second)
}

// The office runs on its last keeper, which then loses its disks. The first keeper is back and gets the log, but cannot be
// taken back without the last. Then the office loses its disks too. Any third keeper is dead throughout.
func TestRebuiltOfficeStartsFromALeftOutKeeperOnceItsEmptyLastOneIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		federation *federationtest.Federation
		orders     []int // each by the first replica of a keeper
	}{
		"two keepers":              {twoKeeperOffices, []int{3}},
		"the dead one named first": {federations[3], []int{3, 6}},
		"the dead one named last":  {federations[3], []int{6, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroupIn(t, 1, c.federation)
			g.commit("a")
			first, others, last := g.keepers[:3], g.keepers[:len(g.keepers)-3], g.keepers[len(g.keepers)-3:]
			g.loseForGood(others)
			g.commit("saved")
			cutPower(last...)
			start(first...)
			g.Run(time.Minute)
			wipe(slices.Concat(g.machines, last)...)
			g.expectStall("referendum leave-out", 0, 1, 2)
			for _, keeper := range c.orders {
				if _, err := g.order(g.keepers[keeper], g.machines...); err != nil {
					t.Fatalf("the order is refused: %v", err)
				}
			}
			g.expectRebuild(time.Second)
		})
	}
}

// The two keepers that are left each lack a replica, so no keeper office is whole.
func TestOfficeWithoutAWholeKeeperAsksForAReplicaAndNoOrder(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[3], g.keepers[6])
	g.keepBusy(5 * time.Second)
	cutPower(g.keepers[:3]...)
	g.propose(0, "b")
	g.expectStall("No order helps while every keeper office lacks a replica", 0)
	wipe(g.keepers[3])
	g.Run(time.Minute)
	g.expectService(time.Second)
}

// Officials order the first keeper left out while the other two each lack a replica. The office and one more disk of
// each are then restored, and the last disk of each is off. An entry that had counted by that order would be lost unseen.
func TestNoOrderLetsAnEntryCountWhileNoKeeperIsWhole(t *testing.T) {
	g := newGroup(t, 1, 3)
	w := g.keepers
	g.commit("a")
	cutPower(w[3], w[6])
	g.keepBusy(5 * time.Second)
	g.Run(15 * time.Second)
	restore := backUp(append([]*world.Machine{w[4], w[7]}, g.machines...)...)
	cutPower(w[:3]...)
	g.propose(0, "b")
	for range 20 {
		_, _ = g.order(w[0], g.machines...) // whatever it answers, nothing may be lost
		g.Run(time.Second)
	}
	cutPower(w[5], w[8])
	restore()
	start(w[0], w[1], w[2], w[3], w[6])
	g.expectRebuild(time.Minute)
}

// An order bears only on what all replicas take part in.
func TestOfficeThatLacksAReplicaAdvisesNoOrder(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.machines[2], g.keepers[3], g.keepers[6])
	g.keepBusy(5 * time.Second)
	cutPower(g.keepers[:3]...)
	g.propose(0, "b")
	if g.expectStall("a replica is missing", 0); g.says("leave-out") {
		t.Errorf("it says %+v", g.node(0).Status())
	}
}

// The first keeper is left out, and the office stalls when the second dies.
func TestStalledOfficeConfirmsNoOrderAndNamesTheOneThatItNeeds(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[:3]...)
	g.keepBusy(5 * time.Second)
	cutPower(g.keepers[3:6]...)
	g.propose(0, "b")
	g.expectStall("an order for each of [M2]", 0)
	if done, err := g.order(g.keepers[0], g.machines...); done || err != nil {
		t.Errorf("an order for the first is confirmed: %v; error: %v", done, err)
	}
	g.leaveOut(g.keepers[3], g.machines...)
	g.leaveOut(g.keepers[0], g.machines...)
	g.expectService(0)
}
