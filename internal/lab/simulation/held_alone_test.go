package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
)

// A recovery looks for such records just when the holder's witnesses are gone.
func TestAHolderThatIsNotReadyShowsItsRecord(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	expectSealWithin(t, s, time.Minute)
	s.Pass(5 * time.Second)
	for office := range s.Offices {
		killOffice(s, office)
	}
	each(s.Offices[heldHolders[0]], (*world.Machine).Start)
	s.Pass(30 * time.Second)
	node := simulation.NodeOn(s.Offices[heldHolders[0]][0])
	if closing, err := node.Held(leaf, 0); closing == nil || node.Replica().Ready {
		t.Errorf("got %v from a replica that is %+v", err, node.Replica())
	}
}
