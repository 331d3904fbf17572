package transport

import (
	"context"
	"slices"
	"time"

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
	// longestWay is a round trip by satellite. A link whose shortest is longer was made behind a queue.
	longestWay = 700 * time.Millisecond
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
			followQueue(p.ctx, p.sound, p.receiver.Queued)
		})
	}
}

// followQueue takes soundings until one finds no queue, and reports each change. It reports the shorter of the
// last two, so that a burst or a lost packet does not pass for a queue. But one that outlasts the gap between
// soundings counts while it is still out, since all that follows from it must cross the same growing queue.
func followQueue(ctx context.Context, sound func(atLeast func(time.Duration)) time.Duration, report func(time.Duration)) {
	last, reported := timing.ShortQueue, time.Duration(0) // the first finding already keeps the lead from coming here
	set := func(queue time.Duration) {
		if queue != reported {
			reported = queue
			report(queue)
		}
	}
	for {
		next := time.After(timing.SoundingGap)
		found := sound(func(out time.Duration) { set(max(reported, out.Truncate(timing.SoundingGap))) })
		if found < timing.ShortQueue {
			found = 0
		}
		set(max(min(last, found), found.Truncate(timing.SoundingGap)))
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
	conn    *peerConn
	before  pathState
	out     time.Duration // for so long its bytes were seen to be on their way
	arrived bool
}

func (p plumb) hasEnded() bool { return p.conn.cause.Load() != nil }

// plumb sends a sign to each of some peers. Those of the same office come first, since an office
// that is cut off from the others has no queue. The rest are drawn at random.
func (p *Peers) plumb() (plumbs []plumb) {
	conns := p.conns()
	for _, inside := range []bool{true, false} {
		for _, c := range conns {
			isAsked := slices.ContainsFunc(plumbs, func(other plumb) bool { return other.conn.link == c.link })
			if c.timed == inside && !c.link.bulk && !isAsked && len(plumbs) < mostSounded {
				plumbs = append(plumbs, plumb{conn: c, before: pathOf(c.tls.NetConn())})
				c.sign()
			}
		}
	}
	return plumbs
}

// sound returns how long packets wait on this machine's link, or zero if that cannot be told.
// Meanwhile it says again and again how long they wait at least.
func (p *Peers) sound(atLeast func(time.Duration)) time.Duration {
	began, plumbs := time.Now(), p.plumb()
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
		plumbs = slices.DeleteFunc(plumbs, plumb.hasEnded)
		for i := range plumbs {
			if each := &plumbs[i]; !each.arrived {
				each.out = stillOut
				each.arrived = pathOf(each.conn.tls.NetConn()).acknowledged > each.before.written+1 // the kernel may count the dial as a byte
			}
		}
		wait, isFinal := sharedWait(plumbs, needed)
		if isFinal || len(plumbs) < needed {
			return wait
		}
		atLeast(wait)
	}
	return 0 // the link is down, which is no queue
}

// sharedWait returns the wait that the first needed plumbs to arrive have met, or until then the least that it can be.
// Each is allowed its own peer's distance. Otherwise far peers would pass for a queue whenever a near one is slow.
func sharedWait(plumbs []plumb, needed int) (wait time.Duration, isFinal bool) {
	var arrived, pending []time.Duration
	for _, each := range plumbs {
		if wait := max(each.out-min(each.before.shortestTrip, longestWay), 0); each.arrived {
			arrived = append(arrived, wait)
		} else {
			pending = append(pending, wait)
		}
	}
	switch {
	case len(arrived) >= needed:
		slices.Sort(arrived)
		return arrived[needed-1], true
	case len(pending) > 0:
		return slices.Min(pending), false
	}
	return 0, false
}
