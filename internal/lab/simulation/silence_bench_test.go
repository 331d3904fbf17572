package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

// BenchmarkSilence reports, in virtual time, how long the voters take who are at an office of
// 100 voters a second while one of its machines falls silent in a run. It also times those who run twice, from their first invitation.
func BenchmarkSilence(b *testing.B) {
	const from, length = 5 * time.Second, 3 * time.Second
	for name, victim := range map[string]func(*simulation.Simulation) *world.Machine{
		"leader": func(s *simulation.Simulation) *world.Machine { return s.Leader(leaf) },
		"relay":  func(s *simulation.Simulation) *world.Machine { return relaysOf(s)[1] },
	} {
		b.Run(name, func(b *testing.B) {
			var waits, reruns []time.Duration
			for seed := range uint64(b.N) {
				s := newTown(b, seed, 4000, time.Minute)
				for _, v := range addHonest(s, 600, 3*time.Second, 9*time.Second) {
					v.Watch = onReceipt(s, func(invited []time.Duration) {
						if len(invited) > 1 {
							reruns = append(reruns, s.Now()-invited[0])
						}
						if s.Now() > from && v.Arrives < from+length {
							waits = append(waits, s.Now()-v.Arrives)
						}
					})
				}
				s.Pass(from)
				awaitEvent(b, s, framed(world.FrameOut, protocol.KindInvitation))
				s.After(s.Between(0, 300*time.Millisecond), func() { s.After(length, victim(s).Pause()) })
				s.Pass(2 * length)
			}
			if slices.Sort(reruns); len(reruns) > 0 {
				b.ReportMetric(reruns[len(reruns)/2].Seconds(), "rerun-p50-s")
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds(), "wait-p50-s")
			b.ReportMetric(waits[len(waits)*99/100].Seconds(), "wait-p99-s")
		})
	}
}

// onReceipt returns a watch that calls done at the receipt of a run, with the times of its voter's invitations.
func onReceipt(s *simulation.Simulation, done func(invited []time.Duration)) func(*simulation.Voter, voter.Progress) {
	var invited []time.Duration
	return func(_ *simulation.Voter, p voter.Progress) {
		switch p.Stage {
		case voter.Invited:
			invited = append(invited, s.Now())
		case voter.Receipted:
			done(invited)
		}
	}
}
