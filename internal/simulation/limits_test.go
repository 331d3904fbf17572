package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/simulation"
)

// This test shows a limit that docs/privacy.md states, and fails once that is gone.

// The followers apply the entry without checking its spare, so the entitlements are spent.
func TestLimitAFalseSpareLosesABatch(t *testing.T) {
	t.Parallel()
	l := newLiar(t, true)
	voters := addHonest(l.s, 40, time.Second, 2*time.Second)
	l.skipSpare([]byte("junk"))
	l.s.Run(2 * time.Minute)
	_, err := simulation.NodeOn(l.s.Offices[leaf][1]).Transcript(l.roster.Run)
	if err != nil || len(l.bundles) > 0 || slices.ContainsFunc(voters, func(v *simulation.Voter) bool { return v.Done }) {
		t.Errorf("the limit is gone: %d bundles, and the transcript: %v", len(l.bundles), err)
	}
}
