package simulation_test

import (
	"bytes"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/shuffle"
)

// A receipt waits for the syncs of keepers and of proofs, by which time the log has nearly always been
// synced too, even if nothing waited for that. Here one piece of work can take longer than all those.
func TestNoReceiptOvertakesASlowSync(t *testing.T) {
	(&world.Seeds{From: 1, To: 40}).Each(t, func(t *testing.T, seed uint64) {
		s := newBusyTown(t, seed, 200, townCloses)
		r := newReader(s)
		delayWork(s, func(message []byte) bool {
			return r.mixed != nil && bytes.Contains(message, ballotbox.IssueHead(r.mixed[0].Run))
		})
		expectSaved(t, s, addLastCrowd(s))
	})
}

func TestNoLodgementsReceiptOvertakesASlowSync(t *testing.T) {
	(&world.Seeds{From: 1, To: 10}).Each(t, func(t *testing.T, seed uint64) {
		s := newTown(t, seed, 200, townCloses)
		head := ballotbox.LodgeEntry(nil)[:len(ballotbox.IssueHead(shuffle.RunID{}))]
		delayWork(s, func(message []byte) bool { return bytes.Contains(message, head) })
		expectSaved(t, s, addHonest(s, 40, time.Second, townLastCall))
	})
}

// delayWork makes some of the work late that a replica starts for certain messages. That may be its write alone.
func delayWork(s *simulation.Simulation, holdsEntry func(message []byte) bool) {
	s.Tap(func(e world.Event) {
		if e.Kind == world.Received && holdsEntry(e.Body) {
			s.Weather.Work = world.Delay{Max: time.Millisecond, Rare: 0.3, Worst: 300 * time.Millisecond}
			s.After(0, func() { s.Weather.Work = world.Calm.Work })
		}
	})
}
