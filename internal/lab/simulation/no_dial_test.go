package simulation_test

import (
	"slices"
	"testing"

	"referendum/internal/lab/known"
)

// The connections of finished voters still pass short packets, and no dial reaches a door. Without the ring the town would wait.
func TestAWayThatAdmitsNoDialHidesNoLoss(t *testing.T) {
	t.Parallel()
	known.Bug(t, "outage-without-a-trace", `1\d punctual voters are lost under a seal with no mark`)
	s, _ := rushEndingWith(t, 4)
	cutVoters(s, faintFails, mended, slices.Concat(s.Voters[:30], s.Fillers)...)
	addHonest(s, 10, faintFails+sec, townLastCall)
	expectNoHiddenLoss(t, s)
}
