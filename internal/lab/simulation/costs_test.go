package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
)

// An office's cost is mostly the number of its events. This counts them over all machines, on a calm day and long before last call.
func TestWhatAVoterCosts(t *testing.T) {
	t.Parallel()
	for _, each := range []struct {
		name                     string
		voters                   int
		span                     time.Duration // over which they come
		entries, syncs, messages float64       // the most for one voter
	}{
		{"village", 40, 2 * time.Minute, 1, 11, 95},
		{"town", 600, time.Minute, 0.08, 2.4, 4.8},
	} {
		t.Run(each.name, func(t *testing.T) {
			const from = 10 * sec
			s := newTown(t, 1, 1000, 10*time.Minute)
			voters := addHonest(s, each.voters, from, from+each.span)
			s.Pass(from)
			applied := func() uint64 { return simulation.NodeOn(s.Leader(leaf)).Replica().Applied }
			before, syncs, messages := applied(), 0, 0
			for _, office := range s.Offices {
				for _, m := range office {
					m.Disk.Mishap = func(_ string, op world.Op) world.Mishap {
						if op == world.Sync {
							syncs++
						}
						return world.None
					}
				}
			}
			s.Tap(func(e world.Event) {
				if e.Kind == world.Sent {
					messages++
				}
			})
			s.Pass(each.span + 15*sec)
			expect := func(what string, count int, most float64) {
				got := float64(count) / float64(each.voters)
				if t.Logf("%.2f %s", got, what); got > most {
					t.Errorf("a voter costs %.2f %s, and may cost %.2f", got, what, most)
				}
			}
			expect("entries", int(applied()-before), each.entries)
			expect("syncs", syncs, each.syncs)
			expect("messages", messages, each.messages)
			expectSaved(t, s, voters)
		})
	}
}
