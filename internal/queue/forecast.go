package queue

import (
	"math"
	"time"

	"referendum/federation"
)

// caution is how many standard deviations below its mean a forecast lies. More
// strands fewer voters and makes those of small offices wait longer.
const caution = 2

// A forecast estimates arrivals from the latest few.
type forecast struct {
	times [64]time.Time // a ring
	seen  int
}

func (f *forecast) observe(now time.Time) {
	f.times[f.seen%len(f.times)] = now
	f.seen++
}

// atLeast returns a number of arrivals that the coming span will very likely
// reach. No more can come than are absent, and not all of those will.
func (f *forecast) atLeast(now time.Time, span time.Duration, absent int) int {
	n := min(f.seen, len(f.times))
	if n < 2 || span <= 0 {
		return 0
	}
	// Measured up to now, the rate falls by itself when arrivals stop.
	observed := max(now.Sub(f.times[(f.seen-n)%len(f.times)]), time.Millisecond)
	mean := min(float64(n-1)*span.Seconds()/observed.Seconds(), float64(absent)/2)
	// The variance is Poisson's, plus that of a rate estimated from n arrivals.
	deviation := math.Sqrt(mean + mean*mean/float64(n))
	return int(max(mean-caution*deviation, 0))
}

// losses estimates the share of a run's voters who do not finish it.
type losses struct{ started, lost float64 }

// newLosses starts from 2% at each of the two steps that a voter must answer.
func newLosses() losses { return losses{started: 100, lost: 4} }

func (l *losses) observe(started, lost int) {
	const memory = 0.9
	l.started = l.started*memory + float64(started)
	l.lost = l.lost*memory + float64(lost)
}

// cover returns how many voters must start for floor of them very likely to
// finish. The slack is at least a sixth of the floor and at most all of it.
func (l *losses) cover(floor int) int {
	p := l.lost / l.started
	n := floor + floor/6
	for ; n < 2*floor; n++ {
		if size := float64(n); size*(1-p)-2.5*math.Sqrt(size*p*(1-p)) >= float64(floor) {
			break
		}
	}
	return min(n, federation.MaxBatch)
}
