package simulation_test

import (
	"errors"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
)

// A recovery looks for such records just when the holder's keepers are gone.
func TestAHolderThatIsNotReadyShowsItsRecord(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	killOffice(s, heldHolders[0]) // so that M's parent, which is a holder, never finishes
	expectSealWithin(t, s, time.Minute)
	s.Pass(5 * time.Second)
	for office := range s.Offices {
		killOffice(s, office)
	}
	each(s.Offices[heldParent], (*world.Machine).Start)
	s.Pass(30 * time.Second)
	node := simulation.NodeOn(s.Offices[heldParent][0])
	if closing, err := node.Held(leaf, 0); closing == nil || node.Replica().Ready {
		t.Errorf("got %v from a replica that is %+v", err, node.Replica())
	}
}

func TestAHolderThatHasNotCaughtUpDeniesNoRecord(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	expectSaved(t, s, s.Voters)
	s.Pass(5 * time.Second)
	for office := range s.Offices {
		killOffice(s, office)
	}
	each(s.Offices[heldParent], (*world.Machine).Start)
	s.Pass(30 * time.Second)
	if _, err := simulation.NodeOn(s.Offices[heldParent][0]).Held(heldHolders[0], 0); !errors.Is(err, api.ErrNotReady) {
		t.Errorf("got %v", err)
	}
}
