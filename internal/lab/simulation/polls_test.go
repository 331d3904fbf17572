package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/record/recordtest"
)

// A poll for each order, and for each repeat of it, would fill a thin line.
func TestOrdersThatComeTogetherShareTheirPolls(t *testing.T) {
	t.Parallel()
	r, sent := newReshuffle(t, newSpec(1, 3, 80, []int{3, 3}, 1, hours{0, time.Hour})), 0
	r.Drop = func(e world.Event) bool {
		if e.Message == host.KindBoards && e.Machine.Office == leaf {
			sent++
		}
		return false
	}
	desk := recordtest.NewDesk(r.Federation, leaf, 0)
	must.Do(r.ask(leaf, func(n simulation.Node) (bool, error) {
		all := true
		for place := range 40 {
			all = must.Get(n.Order(desk.Cancellation(place, record.Cancellation{Cause: record.Died}))) && all
		}
		return all, nil
	}))
	if sent > 2*len(r.Manifest.KeeperReplicas(leaf)) {
		t.Errorf("the town has sent %d questions", sent)
	}
}
