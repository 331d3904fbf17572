package replica_test

import (
	"strings"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// failDials has a replica's connections for large pieces fail after some time, while its other connections go on.
func (g *group) failDials(replica int, after time.Duration) {
	m := g.machines[replica]
	g.Drop = func(e world.Event) bool {
		fails := e.Machine == m.ID && e.Message == host.KindCopy
		if fails {
			g.After(after, func() { m.Turn(func() { g.node(replica).KeeperDown(e.Peer) }) })
		}
		return fails
	}
}

func TestLeaderWhoseLargePiecesReachNoKeeperHandsOver(t *testing.T) {
	for _, dial := range []time.Duration{timing.LeastRedial, timing.LinkDialLimit} {
		for _, towns := range []int{3, 6} {
			g := newGroupIn(t, 1, newFederation(towns, 3))
			g.commit("small")
			g.failDials(0, dial)
			large := strings.Repeat("large", 20<<10)
			g.propose(0, large)
			g.await("the large entry", 3*dial+5*time.Second, func() bool { return g.isCommitted(large) })
			if g.keepBusy(30 * time.Second); len(g.leaders) != 2 {
				t.Errorf("the leaders by term were %v", g.leaders)
			}
		}
	}
}
