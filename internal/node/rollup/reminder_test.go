package rollup

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
)

// The town has acknowledgements as from machines that have since been lost with their log.
func TestParentAsksForASealThatItsChildTakesForDelivered(t *testing.T) {
	tr := newTree(t, 1, fed)
	tr.Drop = func(e world.Event) bool { return e.Message == host.KindToParent && e.Machine.Office == town }
	tr.Run(closesAfter + time.Second)
	for i, m := range tr.machines[town] {
		p := tr.node(town, i).Publisher
		for _, from := range tr.machines[province] {
			m.Turn(func() { p.Peer(from.ID, ack{0, p.published[0].signed.Hash, true}.encode()) })
		}
	}
	tr.Drop = nil
	wantOffices(t, tr.total(10*time.Second), 4)
}
