package rollup

import (
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/record/recordtest"
)

func TestAnEarlyDeclarationNeverTakesEffectLater(t *testing.T) {
	for fast := range 3 {
		tr := newTree(t, 1, federationtest.New(federationtest.Flat(40, 40)))
		top := tr.Manifest.Top
		tr.machines[top][fast].Skew = time.Hour
		tr.Drop = func(e world.Event) bool { return e.Message == host.KindToParent && e.Machine.Office == 0 }
		tr.Run(closesAfter - time.Second)
		if tr.declare(0, fast) == nil {
			t.Errorf("replica %d, whose clock is fast, took the declaration", fast)
		}
		for _, m := range tr.machines[top] { // as a replica that lies would pass it on
			passed := encodeFilling(recordtest.Failed(tr.Federation, 0, 0, "flooded"))
			m.Turn(func() { m.Program().Peer(tr.machines[top][fast].ID, host.KindToParent, passed) })
		}
		if tr.Run(3 * time.Second); tr.node(top, fast).parent.Failed(0, 0) {
			t.Errorf("with a fast clock at replica %d, the declaration took the slot at the close", fast)
		}
	}
}
