package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestACancellationWaitsForTheOpeningUnlessItsRollIsPinned(t *testing.T) {
	t.Parallel()
	const opens = 20 * time.Second
	s := townWith(t, 1, 60, hours{opens, opens + time.Minute})
	cancels := func(voter int, pinned bool) (done bool) {
		c := record.Cancellation{Credential: s.Federation.Rolls[leaf].Key(voter), Cause: record.Paper}
		order := recordtest.Signed(s.Federation, must.Get(record.NewCancellation(s.Manifest, leaf, c)))
		order.Dispatch.Pinned = pinned
		for range 3 {
			for _, m := range s.Offices[leaf] {
				m.Turn(func() { done, _ = simulation.NodeOn(m).Order(order) })
			}
			s.Pass(time.Second)
		}
		return done
	}
	s.Run(5 * time.Second)
	if cancels(0, false) || !cancels(1, true) {
		t.Error("before the opening, just the cancellation whose roll is pinned must be carried out")
	}
	if s.Pass(opens); !cancels(0, false) {
		t.Error("a cancellation still waits after the opening")
	}
}
