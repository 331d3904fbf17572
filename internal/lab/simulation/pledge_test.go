package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/timing"
	"referendum/protocol"
)

// A run's leader or relay falls silent after the vectors, so its voters need a countersigned void.
func TestAVoidWaitsOnlyForASilentRelay(t *testing.T) {
	t.Parallel()
	const trips = 100 * time.Millisecond
	for who, limit := range map[string]time.Duration{"leader": trips, "relay": timing.PledgeWait + trips} {
		t.Run(who, func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			relay := firstRelay(s)
			addFinalBatch(s)
			awaitDispatch(t, s, protocol.TopicMix)
			map[string]*world.Machine{"leader": s.Leader(leaf), "relay": relay()}[who].Pause()
			awaitDispatch(t, s, protocol.TopicVoid)
			asked := s.Now()
			awaitDispatch(t, s, protocol.TopicCountersigned)
			if t.Log("the countersignature took", s.Now()-asked); s.Now()-asked > limit {
				t.Errorf("that is over %v", limit)
			}
		})
	}
}
