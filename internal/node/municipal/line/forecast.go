package line

import (
	"math"
	"slices"
	"time"

	"referendum/federation"
)

// caution is how many standard deviations above its mean a forecast may lie, for a wait to go on.
const caution = 2

// remembered is how many arrivals a forecast goes by.
const remembered = 64

// A forecast estimates arrivals from the latest few.
type forecast struct {
	times     []time.Time // ascending
	ofTest    bool        // they were those of test codes
	inherited bool        // the first of them were the last leader's
}

// turnTo forgets the test's arrivals at the first resident's, who would otherwise seem to come after a lull.
func (f *forecast) turnTo(test bool) {
	if f.ofTest != test {
		*f = forecast{ofTest: test}
	}
}

func (f *forecast) observe(at time.Time) {
	f.times = append(f.times, at)
	if len(f.times) > remembered {
		f.times = slices.Delete(f.times, 0, 1)
	}
}

// rate returns the arrivals a second. Measured up to now, it falls by itself when they stop.
// It leaves out the oldest few if they lower it, since they may be from before a lull.
func (f *forecast) rate(now time.Time) (rate float64) {
	for i, first := range f.times[:min(len(f.times), 1+len(f.times)/16)] {
		rate = max(rate, float64(len(f.times)-1-i)/max(now.Sub(first), time.Millisecond).Seconds())
	}
	return rate
}

// countSince returns how many of the remembered arrivals are from some time on.
func (f *forecast) countSince(t time.Time) int {
	older, _ := slices.BinarySearchFunc(f.times, t, time.Time.Compare)
	return len(f.times) - older
}

// A burst is the fewest arrivals that a rate is taken from. So few are often close together by
// chance, so only a part of their rate is believed. That still notices a crowd after a lull.
const burst, burstBelieved = 8, 0.25

// lately is the span whose arrivals bound a forecast. The remembered arrivals of a rush that has just
// ended still give a high rate for many seconds, and its last voters would wait for so long in vain.
const lately = 2 * time.Second

// A crowd is so many arrivals in a row. Where voters come in crowds, a short pause does not show that a rush has ended.
const crowd = 2 * burst

// ceiling returns the highest rate that is believed. With 3 arrivals in the last 2 s it is 2 a second, since a fourth
// may be just about to come. It is never below the believed part of the rate of the densest crowd that is remembered.
func (f *forecast) ceiling(now time.Time) float64 {
	recent := f.countSince(now.Add(-lately))
	if recent == len(f.times) { // it does not remember so far back
		return math.Inf(1)
	}
	rate := float64(recent+1) / lately.Seconds()
	for last := crowd - 1; last < len(f.times); last++ {
		rate = max(rate, burstBelieved*(crowd-1)/max(f.times[last].Sub(f.times[last-crowd+1]), time.Millisecond).Seconds())
	}
	return rate
}

// A wait of up to shortWait costs little if it is in vain, so it may be less likely to end in a batch.
const shortWait = 4 * time.Second

// margin returns by how many standard deviations a forecast must exceed the need, for a wait to begin.
// It is 0.5 for a short wait, and grows to 2 for one of 10 s or more.
func margin(wait time.Duration) float64 { return 0.5 + min(max(wait-shortWait, 0).Seconds()/4, 1.5) }

// expect returns how many arrivals the coming span will likely bring at least, and may at most, if a share of them count.
func (f *forecast) expect(now time.Time, span time.Duration, share float64) (least, most int) {
	if len(f.times) < burst {
		return 0, 0
	}
	latest := forecast{times: f.times[len(f.times)-burst:]}
	rate, ceiling, hope := f.rate(now), f.ceiling(now), float64(caution)
	if ceiling < rate && span > shortWait { // arrivals have fallen off, so a long wait no longer gets the benefit of the doubt
		hope = 0
	}
	mean := max(min(rate, ceiling), burstBelieved*latest.rate(now)) * span.Seconds() * share
	deviation, deviations := f.deviation(mean), margin(span)
	if len(f.times) < remembered { // the day's first arrivals are usually followed by more
		deviations = max(deviations/2, margin(0))
	}
	return int(max(mean-deviations*deviation, 0)), int(mean + hope*deviation)
}

// deviation returns that of a number of arrivals. The variance is Poisson's, plus that of a rate estimated from so few.
func (f *forecast) deviation(mean float64) float64 {
	return math.Sqrt(mean + mean*mean/float64(len(f.times)))
}

// losses estimates the share of a run's voters who do not finish it.
type losses struct {
	started, lost float64
	seen          bool // some run has lost one
}

// newLosses starts from a guess of 4%.
func newLosses() losses { return losses{started: 100, lost: 4} }

func (l *losses) observe(started, lost int) {
	const memory = 0.9
	l.started = l.started*memory + float64(started)
	l.lost = l.lost*memory + float64(lost)
	l.seen = l.seen || lost > 0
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
