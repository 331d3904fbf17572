package coordinator

import (
	"time"

	"referendum/internal/door"
	"referendum/internal/wire"
)

// dialTime is how long after a voter starts to connect the office first sees
// anything of them: a round trip and a half of up to 215 ms.
const dialTime = 325 * time.Millisecond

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
		if ask := next.Add(dialTime); now.Before(ask) {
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
