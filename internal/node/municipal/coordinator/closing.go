package coordinator

import (
	"maps"
	"slices"
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/queue"
	"referendum/record"
	"referendum/shuffle"
)

// An issued run's bundle may hold up a close for bundleGrace, and four times as long as
// bundles have lately taken. Its ballots were deposited in time, and under overload need
// far more than castMargin.
const bundleGrace, longestGrace = 3 * time.Second, 15 * time.Second

// An awaited bundle is that of an issued run, and is not in the log yet.
type awaited struct {
	lanes  queue.Lanes
	issued time.Duration
}

func (c *Coordinator) awaitBundle(r *run) {
	now := c.Host.Now()
	maps.DeleteFunc(c.bundles, func(_ shuffle.RunID, b awaited) bool { return b.issued+longestGrace <= now })
	c.bundles[r.id] = awaited{r.lanes, now}
}

// graceLeft returns how much longer a bundle may hold up a close.
func (c *Coordinator) graceLeft(b awaited) time.Duration {
	return b.issued + min(bundleGrace+4*c.bundlesTake, longestGrace) - c.Host.Now()
}

// Cast takes a bundle that the log has applied.
func (c *Coordinator) Cast(casting *ballotbox.Casting) {
	if b, ok := c.awaitedOf(casting.Saved); ok {
		c.bundlesTake += (c.Host.Now() - b.issued - c.bundlesTake) / 4
		delete(c.bundles, casting.Saved[0].Run)
		c.stale = true
	}
}

// awaitedOf tells a run's deposits from ballots that come alone, and may be late.
func (c *Coordinator) awaitedOf(casts []record.Cast) (b awaited, ok bool) {
	if len(casts) < c.Box.LeastCrowd() || slices.ContainsFunc(casts, func(cast record.Cast) bool { return cast.Run != casts[0].Run }) {
		return b, false
	}
	b, ok = c.bundles[casts[0].Run]
	return b, ok
}

// heldFor returns how much longer a lane's close waits for bundles.
func (c *Coordinator) heldFor(lane int) (wait time.Duration) {
	for _, b := range c.bundles {
		if b.lanes.Has(lane) {
			wait = max(wait, c.graceLeft(b))
		}
	}
	return wait
}

// Admits reports whether a bundle's entry may be proposed now: the office's time is known,
// and every close that it has passed is in the log ahead of the entry, or waits for it.
func (c *Coordinator) Admits(entry []byte) bool {
	now, agreed := c.clock()
	if !agreed || c.close(now) {
		return agreed
	}
	b, ok := c.awaitedOf(ballotbox.CastsOf(entry))
	return ok && c.graceLeft(b) > 0
}

// close proposes the close of each referendum whose time a majority of clocks
// has passed, and reports whether the log has them all.
func (c *Coordinator) close(now time.Time) (done bool) {
	done = true
	for lane, referendum := range c.referenda {
		switch closes := c.manifest.Referenda[referendum].Closes; {
		case (c.closing | c.Box.Closed()).Has(lane):
		case now.Before(closes):
			c.wakeBy(closes, now)
		case c.heldFor(lane) > 0:
			c.wakeIn(c.heldFor(lane))
			done = false
		case c.Log.Propose(ballotbox.CloseEntry(lane)) == nil:
			c.closing |= 1 << lane
		default:
			c.wakeIn(retrySoon)
			done = false
		}
	}
	return done
}
