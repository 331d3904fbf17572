package coordinator

import (
	"slices"
	"time"

	"referendum/internal/door"
	"referendum/internal/wire"
)

// The office first sees anything of a voter a round trip and a half after they
// start to connect. It allows for that within these bounds.
const (
	minDialTime = 375 * time.Millisecond
	maxDialTime = 900 * time.Millisecond
)

// roundTrips holds those of the latest voters.
type roundTrips struct {
	ring [64]time.Duration
	next int
}

func (r *roundTrips) add(d time.Duration) { r.ring[r.next], r.next = d, (r.next+1)%len(r.ring) }

// dialTime returns how long all but the very slowest take to be seen.
func (r *roundTrips) dialTime() time.Duration {
	sorted := r.ring
	slices.Sort(sorted[:])
	return min(max(sorted[len(sorted)*19/20]*5/3, minDialTime), maxDialTime)
}

// A lastCall is the leader asking its doors whether anyone who came in time is
// still connecting. At most offices nobody is, and the final batch need not wait.
type lastCall struct {
	at    time.Time // the latest last call that has passed
	doors int       // a bit for each replica that has yet to answer
}

func (l *lastCall) name() []byte { return wire.AppendU64(nil, uint64(l.at.UnixNano())) }

func (c *Coordinator) callDoors(now time.Time) {
	for {
		next := c.queue.NextLastCall(c.lastCall.at)
		if next.IsZero() {
			return
		}
		ask := next.Add(minDialTime)
		if !now.Before(ask) {
			ask = next.Add(c.roundTrips.dialTime())
		}
		if now.Before(ask) {
			c.wakeBy(ask, now)
			return
		}
		replicas := len(c.manifest.Offices[c.Signer.ID().Office].Replicas)
		c.lastCall = lastCall{at: next, doors: 1<<replicas - 1}
		for replica := range replicas {
			c.Outbox.Add(replica, door.Note{Kind: door.Drain, Body: c.lastCall.name()})
		}
	}
}

func (c *Coordinator) drained(replica int) {
	if c.lastCall.doors &^= 1 << replica; c.lastCall.doors == 0 {
		c.queue.Settle(c.lastCall.at)
		c.stale = true
	}
}
