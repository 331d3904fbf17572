package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
)

// The voter leaves every run until shortly before last call, and so earns a delay that would outlast it.
func TestADropoutsDelayEndsBeforeLastCall(t *testing.T) {
	t.Parallel()
	const lastCall = 40 * time.Second
	mixing := townMixing
	mixing.Batch = mixing.Floor
	s := busyTownMixedBy(t, 1, 2000, mixing, hours{0, lastCall + mixing.LastCall})
	addHonest(s, 500, 0, lastCall-time.Second)
	dropout := arriving(s, time.Second, 100*time.Millisecond)
	dropout.Dropout, dropout.Returns = 1, 100*time.Millisecond
	s.After(lastCall-3*time.Second, func() { dropout.Dropout = 0 })
	expectSaved(t, s, []*simulation.Voter{dropout})
}
