package replica_test

import (
	"strings"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
)

func TestStatusNamesThoseWhoRunAnotherRelease(t *testing.T) {
	for _, kind := range []host.Kind{host.KindKeeper, host.KindReplica} {
		g := newGroup(t, 1, 3)
		g.commit("a")
		other := g.keepers[0]
		if kind == host.KindReplica {
			other = g.machines[1]
		}
		g.Drop = func(e world.Event) bool { return e.Message == kind }
		cutPower(g.machines...)
		start(g.machines...)
		g.Run(5 * time.Second)
		const olderVersion = 2
		g.machines[0].Turn(func() { g.node(0).Peer(other.ID, kind, []byte{olderVersion, 1}) })
		want := "[" + manifests[3].Offices[other.ID.Office].ID + "] run another release"
		if text := g.node(0).Status().Waiting; !strings.Contains(text, want) {
			t.Errorf("the replica says %q", text)
		}

		// Once they have been heard in this release, their silence is not put down to the other.
		g.Drop = nil
		g.settle()
		cutPower(g.keepers...)
		if g.keepBusy(5 * time.Second); !g.says("stalled") || g.says("another release") {
			t.Errorf("after the upgrade it says %+v", g.node(0).Status())
		}
	}
}

func TestKeeperThatRefusesTheLinkIsNotCalledGone(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.commit("a")
	cutPower(g.keepers[:3]...)
	g.restart()
	g.node(0).LinkFailed(g.keepers[0].ID, true)
	if g.expectStall("run another release", 0); strings.Contains(g.node(0).Status().Waiting, "leave-out") {
		t.Errorf("the replica says %+v", g.node(0).Status())
	}
}
