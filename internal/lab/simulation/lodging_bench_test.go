package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/voter"
)

// BenchmarkWhoLodges plays 90 s at towns where so many voters arrive a second, with the default mixing.
// It reports the share who shuffle, the share who wait over 2 s in vain and then lodge, and the log's entries.
func BenchmarkWhoLodges(b *testing.B) {
	for _, rate := range []float64{1, 2, 3, 4, 5, 7, 12} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			var total evenings
			for seed := uint64(1); b.Loop(); seed++ {
				total.play(b, seed, rate)
			}
			b.ReportMetric(100*total.joint/total.voters, "%joint")
			b.ReportMetric(100*total.inVain/total.voters, "%in-vain")
			b.ReportMetric(total.entries/total.seconds, "entries/s")
		})
	}
}

type evenings struct{ voters, joint, inVain, entries, seconds float64 }

func (e *evenings) play(b *testing.B, seed uint64, rate float64) {
	const begins, length = 3 * sec, 90 * sec
	mixing := townMixing
	s := townMixedBy(b, seed, 2000, mixing, hours{0, begins + length + mixing.LastCall})
	for at := begins; at < begins+length; at += time.Duration(s.Rand.ExpFloat64() / rate * float64(sec)) {
		v := arriving(s, at, s.Between(20*time.Millisecond, 200*time.Millisecond))
		v.Dropout, v.LeavesHeld = 0.02, true
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Lodging && s.Now()-v.Arrives > 2*sec {
				e.inVain++
			}
			if p.Stage == voter.Lodging || p.Stage == voter.Invited {
				v.Watch = nil
			}
		}
	}
	if err := s.Finish(patience); err != nil {
		b.Fatal(err)
	}
	e.voters += float64(len(s.Voters))
	e.joint += float64(s.Seal(leaf, 0).Joint())
	e.entries += float64(s.Running(leaf)[0].Replica().Applied)
	e.seconds += length.Seconds()
}
