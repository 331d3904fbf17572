package simulation_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/lab/simulation"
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
