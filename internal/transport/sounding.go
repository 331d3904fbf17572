package transport

import (
	"context"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// Many replicas may share one machine's link, and a link that is full holds packets in a queue. A single
// connection cannot tell at which end that queue is. But one at this end delays all connections alike.
// So a sounding sends a few bytes to several peers, and sees how soon the quickest are acknowledged.
// It goes by the kernel's acknowledgements, so a peer that is only busy does not look like a queue.

const (
	// A sounding asks so many peers. With fewer than fewestSounded, they could all be slow themselves.
	mostSounded, fewestSounded = 6, 3
	// From twoNeeded peers on it waits for two, since one may be on this very machine.
	twoNeeded = 5
	// soundingPoll is how often it looks for their acknowledgements.
	soundingPoll = 25 * time.Millisecond
)

// seemsQueued reports whether a connection within the office, which heartbeats keep in use, has met a queue.
func (p *Peers) seemsQueued() bool {
	for _, conn := range p.Inside() {
		if path := pathOf(conn); path.sentLately && path.roundTrip-path.shortestTrip >= timing.ShortQueue {
			return true
		}
	}
	return false
}

// watchQueue starts soundings if there is a reason to, unless they are going on.
func (p *Peers) watchQueue() {
	if !p.sounding.Load() && p.seemsQueued() {
		p.sounding.Store(true)
		p.spawn(func() {
			defer p.sounding.Store(false)
			followQueue(p.ctx, p.sound, func(queue time.Duration) {
				p.queue.Store(int64(queue))
				p.receiver.Queued(queue)
			})
		})
	}
}

// followQueue takes soundings until one finds no queue, and reports each change. It reports the shorter
// of the last two, so that a burst, a lost packet or a short outage does not pass for a queue.
func followQueue(ctx context.Context, sound func() time.Duration, report func(time.Duration)) {
	last, reported := timing.ShortQueue, time.Duration(0) // the first finding already keeps the lead from coming here
	for {
		next := time.After(timing.SoundingGap)
		found := sound()
		if found < timing.ShortQueue {
			found = 0
		}
		if queue := min(last, found); queue != reported {
			reported = queue
			report(queue)
		}
		if last = found; found == 0 {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-next:
		}
	}
}

// A plumb is one peer's part in a sounding.
type plumb struct {
	conn   *peerConn
	before pathState
}

func (p plumb) hasEnded() bool { return p.conn.cause.Load() != nil }

// sound returns how long packets wait on this machine's link. It is zero if that cannot be told.
func (p *Peers) sound() time.Duration {
	var plumbs []plumb
	asked, began := map[federation.ReplicaID]bool{}, time.Now()
	for _, c := range p.conns() { // their order is random
		if peer := c.link.peer; !c.link.bulk && !asked[peer] && len(plumbs) < mostSounded {
			asked[peer], plumbs = true, append(plumbs, plumb{c, pathOf(c.tls.NetConn())})
			c.sign()
		}
	}
	if len(plumbs) < fewestSounded {
		return 0
	}
	needed := 1 + len(plumbs)/twoNeeded
	poll := time.NewTicker(soundingPoll)
	defer poll.Stop()
	for time.Since(began) < timing.SlowLinkPatience*timing.LinkPulse {
		// A process that is held up looks late, so only the time until which the bytes were seen to be out counts.
		stillOut := time.Since(began)
		select {
		case <-p.ctx.Done():
			return 0
		case <-poll.C:
		}
		if plumbs = slices.DeleteFunc(plumbs, plumb.hasEnded); len(plumbs) < needed {
			return 0
		}
		arrived, distance := 0, time.Duration(0)
		for _, each := range plumbs {
			if pathOf(each.conn.tls.NetConn()).acknowledged > each.before.written+1 { // the kernel may count the dial as a byte
				arrived, distance = arrived+1, max(distance, each.before.shortestTrip)
			}
		}
		if arrived >= needed {
			return max(stillOut-distance, 0)
		}
	}
	return 0 // the link is down, which is no queue
}
