package simulation_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/sig"
)

func newSealedVote(t *testing.T) *simulation.Simulation {
	s := newCanvass(t, 1).Simulation
	finishVote(t, s)
	s.Pass(5 * time.Second)
	for _, keeper := range s.Manifest.Offices[leaf].Keepers {
		killOffice(s, keeper)
	}
	return s
}

func TestTownThatServesOnlyItsSealsAnswersNoClerk(t *testing.T) {
	t.Parallel()
	s := newSealedVote(t)
	backUpAndLose(s, leaf, diskLosses["restored"])()
	s.Pass(5 * time.Second)
	for _, node := range s.Running(leaf) {
		if _, err := node.Seal(0); err != nil {
			t.Fatal(err)
		}
		_, cancellation := node.Cancellation(sig.PublicKey{})
		_, withdrawal := node.FinalOrders()
		_, officials := node.Boards()
		for i, err := range []error{cancellation, withdrawal, officials} {
			if !errors.Is(err, api.ErrNotReady) {
				t.Errorf("answer %d is %v", i, err)
			}
		}
	}
}

func TestSealedTownSaysThatItCanSaveNothing(t *testing.T) {
	t.Parallel()
	s := newSealedVote(t)
	s.Pass(time.Minute)
	for _, node := range s.Running(leaf) {
		if says := node.Replica().Waiting; !strings.Contains(says, "keepers answer") {
			t.Errorf("it says %q", says)
		}
	}
}

func TestRestoredDistrictServesNoOldTotalAsItCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCanvass(t, 1)
	finishVote(t, c.Simulation)
	c.file(c.counted("M", 1, 30))
	c.expect("P2", 1, 30)
	c.Pass(10 * time.Second)
	top := c.Manifest.Top
	restore := backUpAndLose(c.Simulation, top, diskLosses["restored"])
	c.file(c.counted("M", 2, 10))
	c.expect("P2", 2, 10)
	c.Drop = func(e world.Event) bool { return e.Machine.Office != e.Peer.Office }
	restore()
	c.Pass(5 * time.Second)
	c.Drop = nil
	for range 2000 {
		c.Pass(5 * time.Millisecond)
		for _, node := range c.Running(top) {
			if total, _, err := node.PaperTotal(0); err == nil && total.Size < 2 {
				t.Fatal("it serves the total of its backup")
			}
		}
	}
	c.expect("P2", 2, 10)
}

// Each joins running peers, and no keeper can bear out what those show it.
func TestSealedTownServesItsSealsAfterItsReplicasRestartInTurn(t *testing.T) {
	t.Parallel()
	s := newSealedVote(t)
	for _, m := range s.Offices[leaf] {
		m.Kill()
		m.Start()
		s.Pass(3 * time.Second)
	}
	for _, node := range s.Running(leaf) {
		if _, err := node.Seal(0); err != nil || !node.Replica().Retired {
			t.Errorf("%+v: %v", node.Replica(), err)
		}
	}
}
