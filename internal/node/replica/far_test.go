package replica_test

import (
	"fmt"
	"testing"
	"time"
)

// Each round of its recovery takes so long that the keepers name a later entry in it.
func TestFarReplicaRejoinsABusyOffice(t *testing.T) {
	for _, c := range []struct{ replicas, dead int }{{3, 0}, {5, 0}, {5, 1}} {
		t.Run(fmt.Sprintf("%d replicas of which %d are dead", c.replicas, c.dead), func(t *testing.T) {
			g := newGroupIn(t, 1, newFederation(6, c.replicas))
			g.commit("a")
			cutPower(g.machines[1:][:c.dead]...)
			far := g.machines[c.replicas-1]
			far.Lag = 600 * time.Millisecond
			g.keepBusy(time.Second)
			far.Kill()
			far.Start()
			for end := g.Now() + 30*time.Second; !g.node(far.ID.Replica).Status().Ready; g.keepBusy(time.Second) {
				if g.Now() > end {
					t.Fatalf("it is still %s", g.node(far.ID.Replica).Status().Waiting)
				}
			}
		})
	}
}
