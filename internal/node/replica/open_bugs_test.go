package replica_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/known"
)

func TestOfficeComesBackFromABlackoutWithoutOneKeeperOffice(t *testing.T) {
	known.Bug(t, "restart-waits-for-witness-office", "waiting to hear that its disk is not old")
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(slices.Concat(g.machines, g.keepers)...)
	start(slices.Concat(g.machines, g.keepers[3:])...)
	g.expectService(time.Minute)
}

// The office lacks a replica, and only one keeper office is whole.
func TestOfficeComesBackFromABlackoutWithAMinorityOfThreeOfficesDead(t *testing.T) {
	known.Bug(t, "restart-waits-for-witness-office", "keepers answer")
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(slices.Concat(g.machines, g.minorities()[1:])...)
	start(g.machines[1:]...)
	g.expectService(time.Minute)
}

// The scenarios all-relays-dead and long-line-failover passed without an order until 0.9.0.
func TestOfficeGoesOnWithTheLastOfItsKeepersWithoutAnOrder(t *testing.T) {
	known.Bug(t, "last-keeper-needs-an-order", "referendum leave-out")
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[:6]...)
	g.expectService(time.Minute)
}

func TestOrdersForBothKeepersLetEitherComeBack(t *testing.T) {
	known.Bug(t, "restart-waits-for-witness-office", "that is the last keeper")
	g := newGroupIn(t, 1, twoKeeperOffices)
	g.commit("a")
	cutPower(g.keepers...)
	g.restart()
	for _, gone := range []int{0, 3} {
		if done, err := g.order(g.keepers[gone], g.machines...); done || err != nil {
			t.Fatalf("an order has had an effect; error: %v", err)
		}
	}
	start(g.keepers[:3]...)
	g.expectRebuild(3 * time.Second)
}

func TestFirstEntryWaitsOnlyForTheNearestKeeperOffice(t *testing.T) {
	known.Bug(t, "slow-keeper-delays-an-entry", "waited 9ms for the commit") // TestOfficeWaitsOnlyForItsTwoNearestKeeperOffices bounds it
	for nearest := range 3 {
		g := newGroupNear(t, nearest)
		g.propose(0, "a")
		g.await("the commit", 9*time.Millisecond, func() bool { return g.isCommitted("a") })
	}
}

// The leader says that keepers hold an entry which they never got. Then one follower is away, and the other is put back to before it.
func TestLyingLeaderForksNothingBesideAnOldDisk(t *testing.T) {
	l := newForger(t, 1, federations[3])
	rewind, base := backUp(l.machines[2]), l.turn()
	x := l.write(base, "x")
	l.show(x, 2)
	l.press(x, 1, nil)
	l.machines[1].Isolate()
	rewind()
	l.Run(2 * time.Second)
	l.press(l.write(l.usurp(base, l.keepers, 2), "y"), 2, l.keepers)
}

// Two of four keepers do hold the entry. The restored follower copies a longer log from the liar, which the other two back.
func TestLyingLeaderForksNothingThroughARecovery(t *testing.T) {
	l := newForger(t, 1, fourKeeperOffices)
	rewind, base := backUp(l.machines[2]), l.turn()
	l.propose(0, "y")
	l.propose(0, "longer")
	x := l.write(base, "x")
	l.show(x, 2)
	l.press(x, 1, l.keepers[:6])
	l.machines[1].Isolate()
	rewind()
	l.Run(2 * time.Second)
	l.press(l.usurp(l.write(base, "y", "longer"), l.keepers, 2), 2, l.keepers)
}

// The liar wins a true election, and then sends only heartbeats.
func TestLiarThatTakesTheLeadAndIdlesIsReplaced(t *testing.T) {
	known.Bug(t, "leader-withholds-service", "the liar still leads")
	l := newForger(t, 1, federations[3])
	l.followHonestLeader()
	first := l.usurp(l.turn(), l.keepers, 1, 2)
	for range 300 {
		l.press(first, 1, l.keepers)
		l.press(first, 2, l.keepers)
		if l.Run(time.Second); l.leader() > 0 {
			return
		}
	}
	t.Error("the liar still leads")
}
