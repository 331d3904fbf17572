package simulation_test

import (
	"errors"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
)

// The power cut takes every replica's saved effects, which are never synced, and one keeper stays dark.
// The other offices answer as keepers, but do not get as far as applying their logs.
func TestOfficeThatWaitsAfterAPowerCutKnowsOfAReplacedOfficial(t *testing.T) {
	t.Parallel()
	r := newReshuffle(t, newSpec(1, 3, 40, []int{3, 3}, 1, hours{0, time.Hour}))
	r.replace()
	gone := r.Federation.Office("N2")
	for office, machines := range r.Offices {
		each(machines, func(m *world.Machine) {
			image := m.Disk.Image()
			delete(image, disklog.EffectsFile)
			m.Disk.Restore(image)
		})
		if office != gone {
			each(machines, (*world.Machine).Start)
		}
	}
	r.Drop = func(e world.Event) bool { return e.Message == host.KindReplica && e.Machine.Office != leaf }
	r.Pass(5 * time.Second)
	order := r.leaveOut(gone)
	if err := r.ask(leaf, ordering(order)); !errors.Is(err, federation.ErrReplaced) {
		t.Fatalf("the old key's order gives %v", err)
	}
	if r.Pass(5 * time.Second); r.Leader(leaf) != nil {
		t.Fatal("the town went on by the old key's order")
	}
	r.signAnew(&order.Document)
	must.Do(r.ask(leaf, func(n simulation.Node) (bool, error) {
		_, err := n.Order(order)
		return n.Replica().Ready, err
	}))
}
