package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/voter"
)

// BenchmarkSilence reports, in virtual time, how long the voters take who are at an office of
// 100 voters a second while one of its machines falls silent for 8 s.
func BenchmarkSilence(b *testing.B) {
	const from, length = 7 * time.Second, 8 * time.Second
	for name, victim := range map[string]func(*simulation.Simulation) *world.Machine{
		"leader": func(s *simulation.Simulation) *world.Machine { return s.Leader(leaf) },
		"relay":  func(s *simulation.Simulation) *world.Machine { return relaysOf(s)[1] },
	} {
		b.Run(name, func(b *testing.B) {
			var waits []time.Duration
			for seed := range uint64(b.N) {
				s := newTown(b, seed, 4000, time.Minute)
				for _, v := range addHonest(s, 1400, 3*time.Second, 17*time.Second) {
					v.Watch = func(v *simulation.Voter, p voter.Progress) {
						if p.Stage == voter.Receipted && s.Now() > from && v.Arrives < from+length {
							waits = append(waits, s.Now()-v.Arrives)
						}
					}
				}
				s.After(from+s.Between(0, time.Second), func() { s.After(length, victim(s).Pause()) })
				s.Run(25 * time.Second)
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds(), "wait-p50-s")
			b.ReportMetric(waits[len(waits)*99/100].Seconds(), "wait-p99-s")
		})
	}
}
