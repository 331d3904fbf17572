package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/host"
	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

// The first relay dies for good as the run is issued, with or without having sent
// the bundle. Half the voters come back with only their wallet.
func TestTheSpareStandsInForARelayThatDies(t *testing.T) {
	t.Parallel()
	for _, last := range []protocol.Topic{protocol.TopicPacked, protocol.TopicBundle} {
		s := newSimulation(t, simulation.Config{Federation: newFederation(1, 3, 24, 0, 1, time.Minute)})
		for place := range 24 {
			plan := honest(s, leaf, place, time.Second)
			if place == 0 {
				plan.RoundTrip = 2 * time.Second
			}
			plan.Watch = func(v *simulation.Voter, p voter.Progress) {
				if p.Stage == voter.Watching && p.Replica == s.Manifest.RelayOrder(leaf, p.Run)[2] {
					t.Errorf("at %v voter %d has left a relay that works", s.Now(), v.Number)
				}
				if p.Stage == voter.Mixing && place%2 == 1 {
					v.Vanish()
				} else if p.Stage == voter.Cast || p.Stage == voter.Voided {
					t.Errorf("at %v voter %d had to send its ballot again", s.Now(), v.Number)
				}
			}
			s.AddVoter(plan)
		}
		var first *world.Machine
		s.Tap(func(e world.Event) {
			if d, err := protocol.ParseDispatch(e.Body); err == nil && first == nil && e.Kind == world.Received && e.Message == host.KindToOffice && d.Topic == last {
				first = s.Offices[e.Peer.Office][e.Peer.Replica]
				s.After(0, first.Kill)
			}
		})
		if err := s.Finish(patience); err != nil || saved(s) != 24 || first == nil {
			t.Errorf("after topic %d, %d ballots were saved; error %v", last, saved(s), err)
		}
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
