package simulation_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/shuffle"
	"referendum/voter"
)

// A seenRun is a run as its voters saw it.
type seenRun struct {
	start, lastCall time.Duration
	arrivals        []time.Duration
}

// couldStart is when a run could have started, as a rehearsal's report defines it.
func (r *seenRun) couldStart(waiting []time.Duration) time.Duration {
	slices.Sort(waiting)
	at := waiting[min(len(r.arrivals), townMixing.Batch, len(waiting))-1]
	if len(r.arrivals) < townMixing.Batch {
		at = max(at, min(slices.Min(r.arrivals)+townMixing.Patience, r.lastCall))
	}
	return min(at, r.start)
}

// playClosings has voters come at an even rate to an office whose referenda close at different
// times. It returns how long each one's first batch was held back, and how many votes were lost.
func playClosings(b *testing.B, seed uint64, rate int) (held []time.Duration, lost uint64) {
	const length = 60
	rng, referenda := rand.New(rand.NewPCG(seed, 0)), []hours{{0, length*time.Second + townMixing.LastCall}}
	for range 3 {
		referenda = append(referenda, hours{0, townMixing.LastCall + time.Duration(20+rng.IntN(length-20))*time.Second})
	}
	s := townWith(b, seed, 400*rate, referenda...)
	runs, first := map[shuffle.RunID]*seenRun{}, map[*simulation.Voter]*seenRun{}
	for _, v := range addHonest(s, rate*length, 0, length*time.Second) {
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage != voter.Invited {
				return
			}
			r := cmp.Or(runs[p.Run], &seenRun{start: s.Now(), lastCall: time.Hour})
			for _, referendum := range p.Referenda {
				r.lastCall = min(r.lastCall, referenda[referendum].closes-townMixing.LastCall)
			}
			r.arrivals, runs[p.Run], first[v] = append(r.arrivals, v.Arrives), r, cmp.Or(first[v], r)
		}
	}
	s.Run(2 * length * time.Second)
	for _, r := range slices.SortedFunc(maps.Values(runs), func(a, b *seenRun) int { return cmp.Compare(a.start, b.start) }) {
		var waiting []time.Duration
		for v, own := range first {
			if v.Arrives <= r.start && own.start >= r.start {
				waiting = append(waiting, v.Arrives)
			}
		}
		if len(waiting) == 0 {
			continue
		}
		could := r.couldStart(waiting)
		for v, own := range first {
			if own == r {
				held = append(held, r.start-max(could, v.Arrives))
			}
		}
	}
	for referendum := range referenda {
		lost += s.Seal(leaf, referendum).NotServed
	}
	return held, lost
}

// BenchmarkSeveralClosings reports, in virtual time, what four closing times cost an office's voters.
func BenchmarkSeveralClosings(b *testing.B) {
	for _, rate := range []int{2, 4, 8, 16} {
		b.Run(fmt.Sprint(rate, " a second"), func(b *testing.B) {
			var held []time.Duration
			var lost uint64
			for seed := range uint64(b.N) {
				more, moreLost := playClosings(b, seed, rate)
				held, lost = append(held, more...), lost+moreLost
			}
			slices.Sort(held)
			b.ReportMetric(held[len(held)*99/100].Seconds(), "held-p99-s")
			b.ReportMetric(100*float64(lost)/float64(len(held)), "votes-lost-per-100-voters")
		})
	}
}
