package voter_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/voter"
)

func TestALongSearchConnectsOnAnyLineOnWhichANewVisitDoes(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, 3 * time.Minute} {
		w := newVillage(t)
		for _, m := range w.Offices[home] {
			w.After(outage, m.Pause())
		}
		for roundTrip := 1500 * time.Millisecond; roundTrip <= 4500*time.Millisecond; roundTrip += 125 * time.Millisecond {
			w.add(func(p *simulation.Plan) { p.RoundTrip, p.LeavesHeld = roundTrip, true })
		}
		w.Run(outage + 90*time.Second)
		for _, v := range w.Voters {
			if !v.Done || resultOf(v, rail).Receipt == nil {
				t.Errorf("after an outage of %v, a voter on a round trip of %v has joined %d times, and has %+v", outage, v.RoundTrip, w.count(v, voter.Joined), v.Results)
			}
		}
	}
}
