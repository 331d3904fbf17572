package simulation_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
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

// The bundle needs two messages, from the first relay or from the spare. Each would
// hold too few of some lane's tokens if it were cut anywhere. Most envelopes are blanks.
func TestEveryLaneOfALargeBundleKeepsItsCrowd(t *testing.T) {
	t.Parallel()
	const members, lanes = 24, federation.MaxLanes
	for _, dies := range []bool{false, true} {
		s := newSimulation(t, simulation.Config{Federation: newFederation(1, 3, members, 0, 1, slices.Repeat([]time.Duration{time.Minute}, lanes)...)})
		for _, v := range addHonest(s, members, time.Second, 2*time.Second) {
			maps.DeleteFunc(v.Choices, func(referendum, _ int) bool { return referendum%members != v.Number })
		}
		messages := 0
		s.Tap(func(e world.Event) {
			switch d, err := protocol.ParseDispatch(e.Body); {
			case err != nil || e.Kind != world.Received || e.Message != host.KindToOffice:
			case d.Topic == protocol.TopicPacked && dies:
				s.After(0, s.Offices[e.Peer.Office][e.Peer.Replica].Kill)
			case d.Topic == protocol.TopicBundle:
				messages++
			}
		})
		if err := s.Finish(patience); err != nil || messages != 2 {
			t.Fatalf("if the first relay dies: %v; %d messages; error %v", dies, messages, err)
		}
		for referendum := range lanes {
			if ballots := s.Seal(leaf, referendum).Ballots(); ballots != 1 {
				t.Errorf("if the first relay dies: %v; referendum %d has %d ballots", dies, referendum, ballots)
			}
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
