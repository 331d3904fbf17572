package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/timing"
)

// An office's cost is mostly the number of its events. This counts them over all machines, on a calm day.
// The offices that only keep copies are counted too, with their heartbeats.
// In the last minute before last call a leader also logs pulses, and calls its neighbours.
func TestWhatAVoterCosts(t *testing.T) {
	t.Parallel()
	for _, each := range []struct {
		name                     string
		voters                   int
		span                     time.Duration // over which they come
		closes                   time.Duration
		keepers                  int
		entries, syncs, messages float64 // the most for one voter
	}{
		{"village", 40, 2 * time.Minute, 10 * time.Minute, 1, 1, 12, 92},
		{"town", 600, time.Minute, 10 * time.Minute, 1, 0.08, 2.6, 4.9},
		{"village with six keepers, up to last call", 40, 2 * time.Minute, 153 * sec, 6, 1.5, 19.5, 244},
		{"town with six keepers, up to last call", 450, 45 * sec, 78 * sec, 6, 0.22, 3.2, 12.6},
	} {
		t.Run(each.name, func(t *testing.T) {
			const from = 10 * sec
			s := newTownWithKeepers(t, each.keepers, each.closes)
			voters := addHonest(s, each.voters, from, from+each.span)
			s.Pass(from)
			applied := func() uint64 { return simulation.NodeOn(s.Leader(leaf)).Replica().Applied }
			before, syncs, messages := applied(), countSyncs(s), 0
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
			expect("syncs", *syncs, each.syncs)
			expect("messages", messages, each.messages)
			expectSaved(t, s, voters)
		})
	}
}

// countSyncs counts those of all replicas from now on.
func countSyncs(s *simulation.Simulation) *int {
	syncs := new(int)
	for _, m := range slices.Concat(s.Offices...) {
		m.Disk.Mishap = func(_ string, op world.Op) world.Mishap {
			if op == world.Sync {
				*syncs++
			}
			return world.None
		}
	}
	return syncs
}

// A village's leader falls silent a second after a voter has left. The next may come at any moment, so the followers must be as quick as in a town.
func TestAVillageReplacesALeaderThatFallsSilentBetweenVoters(t *testing.T) {
	t.Parallel()
	const gap, voters = 3 * sec, 10
	s := newTown(t, 1, 200, 10*time.Minute)
	for at := gap; at <= voters*gap; at += gap {
		arriving(s, at, 60*time.Millisecond).LeavesHeld = true
	}
	s.Pass(voters*gap + 1500*time.Millisecond)
	silent := s.Leader(leaf)
	silent.Pause()
	if s.Pass(timing.LeastBriskSilence + timing.Tick); s.Leader(leaf) == nil || s.Leader(leaf) == silent {
		t.Error("it has no new leader yet")
	}
}

// newTownWithKeepers adds towns that take no vote. With the parent, they are the town's keepers.
func newTownWithKeepers(t *testing.T, keepers int, closes time.Duration) *simulation.Simulation {
	spec := federationtest.Spec{
		Seed: 1, Replicas: 3, Mixing: townMixing, Referenda: []federation.DraftReferendum{hours{0, closes}.referendum(0)},
		Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 1000}, {ID: "P"}},
	}
	for i := range keepers - 1 {
		spec.Offices = append(spec.Offices, federationtest.Office{ID: fmt.Sprint("N", i), Parent: "P", Voters: 40})
		spec.Referenda[0].District = "M"
	}
	return newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
}
