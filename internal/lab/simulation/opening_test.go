package simulation_test

import (
	"testing"
	"time"
)

// The first floor of them fill the pool.
func TestTheFirstBatchOfTheDayWaitsForNobody(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 1000, time.Minute)
	voters := addHonest(s, townMixing.Floor+townMixing.Batch, 0, 100*time.Millisecond)
	if s.Pass(2 * time.Second); saved(s) != len(voters) || !s.HadRun() {
		t.Errorf("%d of %d have voted, or none in a run", saved(s), len(voters))
	}
}
