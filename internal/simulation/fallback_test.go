package simulation_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/simulation"
	"referendum/voter"
)

// A slow member makes the hold long, and a fallback relay's several times longer.
// Voters must sit that out, also those who come back with only their wallet.
func TestVotersOutwaitAFallbackRelay(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, simulation.Config{Federation: newFederation(1, 3, 24, 0, 1, time.Minute)})
	for place := range 24 {
		plan := honest(s, leaf, place, time.Second)
		if place == 0 {
			plan.RoundTrip = 2 * time.Second
		}
		casts := map[federation.ReplicaID]bool{}
		plan.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage != voter.Cast {
				return
			}
			first := s.Manifest.RelayOrder(leaf, p.Run)[0]
			s.Offices[first.Office][first.Replica].Kill()
			if p.Replica == first && place%2 == 1 {
				v.Vanish()
			}
			if casts[p.Replica] = true; len(casts) > 2 {
				t.Errorf("at %v voter %d has left a relay that works", s.Now(), v.Number)
			}
		}
		s.AddVoter(plan)
	}
	if err := s.Finish(patience); err != nil || saved(s) != 24 {
		t.Errorf("%d ballots were saved; error %v", saved(s), err)
	}
}

// In this storm a batch with a very slow member changes relays after the close.
func TestAFailoverAfterTheCloseIsAnsweredSoon(t *testing.T) {
	t.Parallel()
	s := storm(t, 105897)
	if err := s.Finish(time.Second); err != nil {
		t.Error(err)
	}
}
