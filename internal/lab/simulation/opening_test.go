package simulation_test

import (
	"testing"
	"time"
)

// An office that has just started is not calm, but has lost no line for which to keep a reserve.
func TestTheFirstBatchOfTheDayWaitsForNobody(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 1000, time.Minute)
	voters := addHonest(s, 100, 0, 100*time.Millisecond)
	if s.Pass(2 * time.Second); saved(s) != len(voters) {
		t.Errorf("%d of %d have voted", saved(s), len(voters))
	}
}
