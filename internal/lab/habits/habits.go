// Package habits models how people use the voting page over a day: when they come,
// how long they keep it open, and whether they keep a time that they are given.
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
	// Soon is the furthest time for which they keep it open, whatever their patience.
	Soon = time.Minute
	// Reading is how long they take to note a later time, before they close it.
	Reading = 10 * time.Second
	// Keeps is the chance that they come back, each time that they are sent away.
	Keeps = 0.9
	// Punctuality is how far before or after their time they come.
	Punctuality = 30 * time.Second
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

// A Person decides when to close the page and whether to open it again. Its times
// are all on one clock.
type Person struct {
	Served bool
	Forgot bool          // did not keep a time
	Sent   int           // how often it closed the page with a time to come back
	OnPage time.Duration // over all visits
	Untold time.Duration // the longest that a visit lasted without a batch or a time
	Took   time.Duration // from first coming until served

	rng                  *rand.Rand
	came, opened, leaves time.Duration
	given                time.Duration // the last time named in this visit, or 0
	away, informed       bool
}

// NewPerson returns someone who has yet to come.
func NewPerson(rng *rand.Rand) *Person { return &Person{rng: rng, away: true} }

// Open begins a visit, unless one is going on.
func (p *Person) Open(now time.Duration) {
	if !p.away {
		return
	}
	if p.Sent == 0 {
		p.came = now
	}
	// Whoever comes back for a time has one.
	p.opened, p.leaves, p.given, p.away, p.informed = now, now+Patience, 0, false, p.Sent > 0
}

// Leaves returns when the page will be closed, if nothing new is shown on it.
func (p *Person) Leaves() time.Duration { return p.leaves }

// Tell shows the time of a gathering.
func (p *Person) Tell(now, at time.Duration) {
	p.inform(now)
	if at == p.given {
		return
	}
	if p.given = at; at-now > Soon {
		p.leaves = now + Reading
	} else {
		p.leaves = max(p.leaves, at+Soon)
	}
}

// Invite shows that a batch has begun, for which anybody stays a moment longer.
func (p *Person) Invite(now time.Duration) {
	p.inform(now)
	p.leaves = max(p.leaves, now+Reading)
}

func (p *Person) inform(now time.Duration) {
	if !p.informed {
		p.informed, p.Untold = true, max(p.Untold, now-p.opened)
	}
}

// Serve ends the last visit.
func (p *Person) Serve(now time.Duration) {
	p.Served, p.Took, p.given = true, now-p.came, 0
	p.Close(now)
}

// Close ends a visit, and returns when the next begins, if there is one.
func (p *Person) Close(now time.Duration) (back time.Duration, returns bool) {
	p.inform(now)
	if p.OnPage, p.away = p.OnPage+now-p.opened, true; p.given <= now {
		return 0, false
	}
	if p.Sent++; p.rng.Float64() >= Keeps {
		p.Forgot = true
		return 0, false
	}
	return max(now, p.given+time.Duration((2*p.rng.Float64()-1)*float64(Punctuality))), true
}
