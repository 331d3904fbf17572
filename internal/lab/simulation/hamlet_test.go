package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
)

// A hamlet never has a batch, so it closes each question as soon as it may. A fault meets each close.
func TestHamletCountsItsVotersThroughFaultsAtEveryClose(t *testing.T) {
	const ms = time.Millisecond
	seeds.Each(t, func(t *testing.T, seed uint64) {
		spec := federationtest.Spec{
			Seed: seed, Replicas: 3, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 60}, {ID: "P"}},
			Mixing: federation.Mixing{Batch: 40, Floor: 30, Patience: 2 * time.Second, LastCall: 4 * time.Second, Overtime: 30 * time.Second},
		}
		closes := func(i int) time.Duration { return time.Duration(12+5*i) * time.Second }
		for i := range 6 {
			spec.Referenda = append(spec.Referenda, hours{0, closes(i)}.referendum(i))
		}
		s := newSimulation(t, simulation.Config{Seed: seed, Federation: federationtest.New(spec)})
		voters := addHonest(s, 28, time.Second, 34*time.Second)
		slow := func(at, by time.Duration) {
			s.After(at, func() { s.Weather.Message = world.Delay{Min: by, Max: by} })
			s.After(at+2*time.Second, func() { s.Weather = world.Calm })
		}
		strike := func(at, lasts time.Duration, leader bool, fault func(*world.Machine) func()) {
			s.After(at, func() {
				if ms := slices.DeleteFunc(slices.Clone(s.Offices[leaf]), func(m *world.Machine) bool { return (m == s.Leader(leaf)) != leader }); len(ms) > 0 {
					s.After(lasts, fault(world.Pick(s.World, ms)))
				}
			})
		}
		kill := func(m *world.Machine) func() { m.Kill(); return m.Start }
		slow(11100*ms, 400*ms)
		strike(16300*ms, 1800*ms, false, (*world.Machine).Pause)
		slow(21200*ms, 800*ms)
		strike(26500*ms, time.Second, true, kill)
		strike(31300*ms, 2*time.Second, false, (*world.Machine).Isolate)
		slow(36200*ms, 500*ms)
		strike(37200*ms, time.Second, true, kill)
		finishVote(t, s)
		for i := range spec.Referenda {
			punctual := slices.DeleteFunc(slices.Clone(voters), func(v *simulation.Voter) bool { return v.Arrives > closes(i)-spec.Mixing.LastCall })
			if seal := s.Seal(leaf, i); seal.NotServed < uint64(len(punctual)) {
				t.Errorf("question %d: %d asked in time, and the seal has %+v", i, len(punctual), seal.Tally)
			}
		}
	})
}
