package replica_test

import (
	"errors"
	"testing"
	"time"

	"referendum/internal/node/replica"
)

// A keeper that was left out holds no entry until it has been taken back, since a start from an older disk would skip it.
// So an office stalls if another keeper fails before that. These tests show that it then says why, and goes on once that one is back.

// expectStallUntil offers an entry, which must count only after a cure.
func (g *group) expectStallUntil(reason string, cure func()) {
	g.t.Helper()
	leader := g.leader()
	g.propose(leader, "offered")
	if g.expectStall("stalled", leader); !g.says(reason) {
		g.t.Fatalf("no replica says %q; the leader says %+v", reason, g.node(leader).Status())
	}
	cure()
	g.await("the commit", 5*time.Second, func() bool { return g.isCommitted("offered") })
}

func TestOnlyKeeperOfficeWhoseReplicasFailInTurnStallsUntilOneIsReplaced(t *testing.T) {
	g := newGroupIn(t, 1, newFederation(1, 3))
	g.commit("a")
	cutPower(g.keepers[0])
	g.keepBusy(5 * time.Second)
	cutPower(g.keepers[1])
	start(g.keepers[0])
	g.expectStallUntil("only 2 of the office's 3 keepers", func() { wipe(g.keepers[1]) })
}

func TestKeeperOfficesThatFailInTurnStallUntilTheSecondIsRebuilt(t *testing.T) {
	for _, lacksReplica := range []bool{false, true} {
		g := newGroup(t, 1, 3)
		if g.commit("a"); lacksReplica {
			cutPower(g.machines[2])
		}
		cutPower(g.keepers[:3]...)
		g.keepBusy(10 * time.Second)
		cutPower(g.keepers[3:6]...)
		start(g.keepers[:3]...)
		g.expectStallUntil("were left out while they were away", func() { wipe(g.keepers[3:6]...) })
	}
}

func TestKeeperThatIsBackReplacesTheLastByNoOrder(t *testing.T) {
	g := newGroupWithOneKeeperLeft(t)
	cutPower(g.keepers[3:]...)
	start(g.keepers[:3]...)
	g.Run(2 * time.Second)
	if _, err := g.order(g.keepers[3], g.machines...); !errors.Is(err, replica.ErrLastKeeper) {
		t.Fatalf("the order ends with %v", err)
	}
	g.expectStallUntil("have it rebuilt", func() { wipe(g.keepers[3:]...) })
}
