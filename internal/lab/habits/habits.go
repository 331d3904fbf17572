// Package habits models how people use the voting page over a day: when they come,
// and how long they keep it open.
// It is for tests. Its numbers are assumptions, and were measured on nobody.
package habits

import (
	"math/rand/v2"
	"slices"
	"time"
)

// What people do.
const (
	// Turnout is the share of the roll that comes.
	Turnout = 0.55
	// Patience is how long they keep the page open.
	Patience = 2 * time.Minute
	// Grace is how long they stay at least, once a batch has begun.
	Grace = 10 * time.Second
)

// traffic is that of each twelfth of the day, against the mean: a slow start, a
// morning peak, a lull at lunch and an evening peak.
var traffic = []float64{0.4, 0.8, 1.3, 1.6, 1.3, 0.6, 0.5, 0.8, 1.1, 1.4, 1.4, 0.8}

// Arrivals draws the times at which some people first come, in order.
func Arrivals(rng *rand.Rand, people int, day time.Duration) (times []time.Duration) {
	for peak := slices.Max(traffic); len(times) < people; {
		if x := rng.Float64(); rng.Float64()*peak < traffic[int(x*float64(len(traffic)))] {
			times = append(times, time.Duration(x*float64(day)))
		}
	}
	slices.Sort(times)
	return times
}

// A Person comes once, and decides when to close the page. Its times are all on one clock.
// The zero value has yet to come.
type Person struct {
	Served bool
	OnPage time.Duration

	opened, leaves time.Duration
}

// Open begins the visit, unless it has begun.
func (p *Person) Open(now time.Duration) {
	if p.leaves == 0 {
		p.opened, p.leaves = now, now+Patience
	}
}

// Leaves returns when the page will be closed, if nothing new is shown on it.
func (p *Person) Leaves() time.Duration { return p.leaves }

// Invite shows that a batch has begun, for which anybody stays a moment longer.
func (p *Person) Invite(now time.Duration) { p.leaves = max(p.leaves, now+Grace) }

// Serve ends the visit with a ballot that is saved or held.
func (p *Person) Serve(now time.Duration) {
	p.Served = true
	p.Close(now)
}

// Close ends the visit.
func (p *Person) Close(now time.Duration) { p.OnPage = now - p.opened }
