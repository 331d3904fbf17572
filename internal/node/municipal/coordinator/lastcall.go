package coordinator

import (
	"slices"
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/wire"
)

// The office first sees anything of a voter a round trip and a half after they
// start to connect. It allows for that within these bounds.
const (
	minDialTime = 375 * time.Millisecond
	maxDialTime = 900 * time.Millisecond
)

// A dropout who may have sent a vector asks the relay before it dials the office.
// The final batch allows for that too, for one who left lately and is not so
// slow that it would miss the grace all the same.
const (
	maxResumeTime = 1400 * time.Millisecond
	leftLately    = 30 * time.Second
)

// resumeTime returns how long after coming back such a dropout is first seen:
// a connection to the relay, a round trip for its news, and the dial.
func (v *voter) resumeTime() time.Duration { return v.redial + v.roundTrip*5/2 + baseSlack/2 }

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
	// dropouts are those who may have come back just before the next last call.
	// They are looked for once, and until then this is nil.
	dropouts []*past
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
			ask = next.Add(max(c.roundTrips.dialTime(), c.resumeTime()))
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

// resumeTime returns how long the dropouts who are still away would need to be seen.
func (c *Coordinator) resumeTime() (longest time.Duration) {
	l := &c.lastCall
	if l.dropouts == nil {
		l.dropouts = []*past{}
		for _, p := range c.pasts {
			if p.resumes > 0 && p.resumes <= maxResumeTime && c.Host.Now()-p.struckAt < leftLately {
				l.dropouts = append(l.dropouts, p)
			}
		}
	}
	for _, p := range l.dropouts {
		longest = max(longest, p.resumes)
	}
	return longest
}

func (c *Coordinator) drained(replica int) {
	if c.lastCall.doors &^= 1 << replica; c.lastCall.doors == 0 {
		c.queue.Settle(c.lastCall.at)
		c.stale = true
	}
}
