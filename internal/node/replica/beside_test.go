package replica_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
)

// The office and its parent run on the same three hosts, and the other two keepers are further away.
func TestAnEntryGoesFirstToAKeeperOnOtherHosts(t *testing.T) {
	t.Parallel()
	const parent, distance = 3, 10 * time.Millisecond
	spec := federationtest.Flat(40, 40, 40)
	spec.Address = func(id federation.ReplicaID) string {
		return fmt.Sprintf("host%d.operator%d.invalid:%d", id.Replica, id.Office%parent, 7100+id.Office)
	}
	g := newGroupIn(t, 1, federationtest.New(spec))
	for _, m := range g.keepers {
		if m.ID.Office != parent {
			m.Lag = distance
		}
	}
	g.commit("first")
	g.Run(time.Second)
	const size = 5000 // which no message without an entry has
	sentAway := 0
	g.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Machine.Office == 0 && e.Peer.Office%parent != 0 && len(e.Body) > size {
			sentAway++
		}
	})
	for n := range 100 {
		sentAway = 0
		if g.commit(fmt.Sprintf("%*d", size, n)); sentAway == 0 {
			t.Fatalf("entry %d has counted, and has not been sent to another host", n)
		}
		g.Run(200 * time.Millisecond)
	}
}
