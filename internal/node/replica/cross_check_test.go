package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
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
			rewind := l.hideEntry()
			mend := l.sever(l.machines[1:], l.keepers)
			rewind()
			l.Run(2 * time.Second)
			mend()
			l.Run(3 * time.Second)
		})
	}
}

// Receipts take the signatures of a majority that is ready, so the office needs this follower once the other has died.
func TestFollowerThatRestartsWithoutAnUplinkIsReadyByItsLeadersKeepers(t *testing.T) {
	for _, f := range []*federationtest.Federation{twoKeeperOffices, federations[3], fourKeeperOffices, sixKeepers} {
		g := newGroupIn(t, 1, f)
		g.commit("a")
		g.sever(g.machines[1:], g.keepers)
		cutPower(g.machines[2])
		start(g.machines[2])
		g.await("the replica", 500*time.Millisecond, func() bool { return g.node(2).Status().Ready })
		cutPower(g.machines[1])
		g.expectService(5 * time.Second)
	}
}

// hideEntry has the liar save an entry with replica 2 alone, and returns what restores that one to before it.
func (l *forger) hideEntry() (rewind func()) {
	rewind, base := backUp(l.machines[2]), l.turn()
	if l.press(l.write(base, "hidden"), 2, l.keepers); !l.isCommitted("hidden") {
		l.t.Fatal("the entry has not counted")
	}
	return rewind
}

// The honest peer lacks the entry too, and brings the word of keepers that have it.
func TestRestoredReplicaWithoutAnUplinkHearsOfAHiddenEntryThroughItsPeer(t *testing.T) {
	l := newForger(t, 1, federations[3])
	rewind := l.hideEntry()
	l.sever(l.machines[2:], l.keepers)
	rewind()
	l.Run(5 * time.Second)
	if s := l.node(2).Status(); s.Ready || strings.Contains(s.Waiting, "keepers answer") {
		t.Errorf("it is ready, or has not heard the keepers: %+v", s)
	}
}

// The liar keeps the testimonies that an earlier process was given. It shows them as they are, and with the new process's number.
func TestLiarCannotSpeakForTheKeepers(t *testing.T) {
	l := newForger(t, 1, federations[3])
	var old []keeper.Testified
	var asked keeper.Enquiry
	l.Tap(func(e world.Event) {
		switch message, _ := keeper.Decode(e.Body); m := message.(type) {
		case keeper.Testified:
			old = append(old, m)
		case keeper.Enquiry:
			asked = m
		}
	})
	l.sever(l.machines[2:], l.keepers)
	cutPower(l.machines[2])
	start(l.machines[2])
	l.settle()
	rewind := l.hideEntry()
	l.sever(l.machines[1:2], l.keepers)
	rewind()
	if l.Run(2 * time.Second); len(old) < len(l.keepers) || asked.Incarnation == old[0].Incarnation {
		t.Fatalf("the liar has %d testimonies, and the last enquiry is %+v", len(old), asked)
	}
	for _, testified := range old {
		l.deliver(l.machines[2], host.KindKeeper, testified.Encode())
		testified.Incarnation = asked.Incarnation
		l.deliver(l.machines[2], host.KindKeeper, testified.Encode())
	}
	if l.Run(5 * time.Second); l.node(2).Status().Ready {
		t.Error("the restored replica is ready")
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
