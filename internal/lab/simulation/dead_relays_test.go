package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
)

// The town's own line is sound, and so is one relay.
func TestRelaysThatTurnSlowAndThenDieDoNotThrottleTheTown(t *testing.T) {
	t.Parallel()
	mixing := townMixing
	mixing.Batch = mixing.Floor
	s := busyTownMixedBy(t, 1, 2000, mixing, hours{0, time.Hour})
	failing := relaysOf(s)[1:]
	fails := func(e world.Event) bool {
		return slices.ContainsFunc(failing, func(m *world.Machine) bool { return m.ID == e.Peer })
	}
	addHonest(s, 8*mixing.Batch, time.Second, 9*time.Second)
	slowRequests(s, 2*time.Second)
	slow := s.Drop
	s.Drop = func(e world.Event) bool { return fails(e) && slow(e) }
	passUntil(s, 20*time.Second)
	s.Drop = func(e world.Event) bool { return fails(e) && dispatchIn(e.Message, e.Body).Topic != 0 } // they are still keepers
	leader := s.Leader(leaf)
	for _, m := range failing {
		leader.Turn(func() { leader.Program().LinkDown(m.ID) })
	}
	for _, v := range addHonest(s, 16*mixing.Batch, 5*time.Second, 8*time.Second) {
		v.RoundTrip = 800 * time.Millisecond
	}
	most, before := 0, 0 // a run that has been mixed counts for a few more milliseconds, until the log has its entry
	for ; s.Now() < 35*time.Second; s.Pass(50 * time.Millisecond) {
		now := simulation.NodeOn(leader).Status().Runs.InFlight
		most, before = max(most, min(now, before)), now
	}
	if most < 2 {
		t.Errorf("at most %d runs were under way at once", most)
	}
}
