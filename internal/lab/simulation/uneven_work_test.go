package simulation_test

import (
	"bytes"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/municipal/ballotbox"
)

// A receipt waits for the syncs of witnesses and of proofs, by which time the log has nearly always been
// synced too, even if nothing waited for that. Here one piece of work can take longer than all those.
func TestNoReceiptOvertakesASlowSync(t *testing.T) {
	(&world.Seeds{From: 1, To: 40}).Each(t, func(t *testing.T, seed uint64) {
		s := newBusyTown(t, seed, 200, townCloses)
		voters := addFinalBatch(s)
		r := newReader(s)
		s.Tap(func(e world.Event) {
			if e.Kind != world.Received || r.mixed == nil || !bytes.Contains(e.Body, ballotbox.IssueHead(r.mixed[0].Run)) {
				return
			}
			// Of the work that a follower starts for the run's entry, some is late. That may be its write alone.
			s.Weather.Work = world.Delay{Max: time.Millisecond, Rare: 0.3, Worst: 300 * time.Millisecond}
			s.After(0, func() { s.Weather.Work = world.Calm.Work })
		})
		expectSaved(t, s, voters)
	})
}
