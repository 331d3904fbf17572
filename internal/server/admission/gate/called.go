package gate

import (
	"math"
	"sync/atomic"
	"time"
)

// A waiting room lets through only as many voters as the office can serve, so the gate must not hold those back too.
// It stands aside for them, unless so many dial that they cannot all have been called.

const (
	// expectFor is how long a leader's call counts, which outlasts a failover.
	expectFor = 3 * time.Second
	// mostDials is how many may come to this door for each voter whom the office calls. A dial that is dropped comes again each second.
	mostDials = 3
	// dialsMemory is how far back the rate of dials looks. Called voters come in bursts, as caches renew their sheet.
	dialsMemory = time.Second
)

type call struct {
	seats, rate int
	at          time.Time
}

// called is a gate's part in the waiting room. No method waits, since the replica calls them in its turns.
type called struct {
	last     atomic.Pointer[call]
	reserved atomic.Int64
	strained atomic.Bool
	dials    float64 // a second, of late
}

// Expect says that the waiting room calls some voters a second, for some seats in the whole office.
func (c *called) Expect(seats, rate int) { c.last.Store(&call{seats, rate, time.Now()}) }

// Reserved returns how many voters the server may have in hand for the waiting room's sake, whatever the window.
func (c *called) Reserved() int { return int(c.reserved.Load()) }

// Strained reports whether voters are being held back.
func (c *called) Strained() bool { return c.strained.Load() }

// review takes in a tick, and the governor's limit.
func (c *called) review(seen observation, limit float64, now time.Time) {
	c.dials += weightOf(seen.span, dialsMemory) * (float64(seen.accepted+seen.dropped)/seen.span.Seconds() - c.dials)
	seats := 0
	if last := c.last.Load(); last != nil && now.Sub(last.at) < expectFor && c.dials <= mostDials*float64(last.rate) {
		seats = min(last.seats, math.MaxInt32)
	}
	c.reserved.Store(int64(seats))
	c.strained.Store(seen.dropped > 0 || seen.Wait >= fullWait || float64(seen.Load+1) >= max(limit, float64(seats)))
}
