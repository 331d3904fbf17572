package coordinator

import (
	"maps"
	"slices"
	"time"

	"referendum/internal/ballotbox"
	"referendum/internal/queue"
	"referendum/record"
	"referendum/shuffle"
)

// bundleGrace is how long after a run is issued its bundle may hold up a close. Its
// ballots were deposited in time, and under overload need far more than castMargin.
const bundleGrace = 3 * time.Second

// An awaited bundle is that of an issued run, and is not in the log yet.
type awaited struct {
	lanes queue.Lanes
	until time.Duration
}

func (c *Coordinator) awaitBundle(r *run) {
	now := c.Host.Now()
	maps.DeleteFunc(c.bundles, func(_ shuffle.RunID, b awaited) bool { return b.until <= now })
	c.bundles[r.id] = awaited{r.lanes, now + bundleGrace}
}

// Cast takes a bundle that the log has applied.
func (c *Coordinator) Cast(casting *ballotbox.Casting) {
	if c.isAwaited(casting.Saved) {
		delete(c.bundles, casting.Saved[0].Run)
		c.stale = true
	}
}

// isAwaited tells a run's deposits from ballots that come alone, and may be late.
func (c *Coordinator) isAwaited(casts []record.Cast) bool {
	return len(casts) >= c.Box.LeastCrowd() && c.bundles[casts[0].Run].until > c.Host.Now() &&
		!slices.ContainsFunc(casts, func(cast record.Cast) bool { return cast.Run != casts[0].Run })
}

// heldFor returns how much longer a lane's close waits for bundles.
func (c *Coordinator) heldFor(lane int) (wait time.Duration) {
	for _, b := range c.bundles {
		if b.lanes.Has(lane) {
			wait = max(wait, b.until-c.Host.Now())
		}
	}
	return wait
}

// Admits reports whether a bundle's entry may be proposed now: the office's time is known,
// and every close that it has passed is in the log ahead of the entry, or waits for it.
func (c *Coordinator) Admits(entry []byte) bool {
	now, agreed := c.clock()
	return agreed && (c.close(now) || c.isAwaited(ballotbox.CastsOf(entry)))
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
