package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
)

// expectCrossCheck checks that a replica stays unready, and says that it waits for keepers.
func (g *group) expectCrossCheck(i int) {
	g.t.Helper()
	g.Run(5 * time.Second)
	if s := g.node(i).Status(); s.Ready || !strings.Contains(s.Waiting, "that its peers have shown it every entry") {
		g.t.Fatalf("replica %d has the status %+v", i, s)
	}
}

// The liar tells the restored replica of a log without the entry. The keepers are out of its reach at first.
// The group checks what a replica has applied when it becomes ready.
func TestRestoredReplicaBesideALiarIsReadyOnlyWithEveryEntry(t *testing.T) {
	for _, f := range []*federationtest.Federation{newFederation(1, 3), twoKeeperOffices, federations[3], fourKeeperOffices, sixKeepers} {
		t.Run(fmt.Sprint(len(f.Manifest.KeeperOffices(0)), " keepers"), func(t *testing.T) {
			l := newForger(t, 1, f)
			rewind, base := backUp(l.machines[2]), l.turn()
			if l.press(l.write(base, "hidden"), 2, l.keepers); !l.isCommitted("hidden") {
				t.Fatal("the entry has not counted")
			}
			mend := l.sever(l.machines[1:], l.keepers)
			rewind()
			l.Run(2 * time.Second)
			mend()
			l.Run(3 * time.Second)
		})
	}
}

// The office needs the restarted replica for each entry, and for the list that leaves out the keepers for which that one waits.
func TestReplicaThatWaitsForItsCrossCheckHoldsUpNoOrder(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	g.Run(time.Second)
	cutPower(g.keepers[3:]...)
	cutPower(g.machines[2])
	start(g.machines[2])
	g.expectCrossCheck(2)
	g.leaveOutAll(g.keepers[3:], g.machines...)
	g.expectService(time.Second)
	g.settle()
}

func TestRestartedReplicaDoesWithoutTwoOfSixKeepers(t *testing.T) {
	for first := 0; first < 18; first += 6 {
		g := newGroupIn(t, 1, sixKeepers)
		g.commit("a")
		cutPower(g.keepers[first:][:6]...)
		cutPower(g.machines[2])
		start(g.machines[2])
		g.await("the replica", 200*time.Millisecond, func() bool { return g.node(2).Status().Ready })
	}
}

// In each the restored replica needs a reading, and the liar has forked the last term of its log. New seeds of the storm found them.
func TestReadingOfAForkedTermHidesNoEntry(t *testing.T) {
	for seed, f := range map[uint64]*federationtest.Federation{941571: twoKeeperOffices, 942527: federations[3], 943091: twoKeeperOffices} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { lieBesideOldDisks(f)(t, seed) })
	}
}
