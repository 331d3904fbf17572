package coordinator

import (
	"slices"
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/protocol"
)

const (
	// maxAwait bounds the wait for the members of a void run. It holds up every
	// short batch, the final one too, and a slow member may never come.
	maxAwait = 1500 * time.Millisecond

	// A new leader lets the old one's voters come back before it starts a short
	// batch without them: for regather, and then for as long as they keep coming.
	regather    = 750 * time.Millisecond
	regatherGap = 150 * time.Millisecond
	maxRegather = 2500 * time.Millisecond

	// slackGap is how long a batch without slack waits for one more voter.
	slackGap = 300 * time.Millisecond
)

// An absence is that of a blameless member of a void run, until it joins again.
type absence struct {
	due time.Duration // by its own round trip
	// few is how many may be away for each to be waited for only until it is due.
	// When more are, the fault is likely to be the office's.
	few int

	keeps int // the relay to which it stays connected after a blame, or else -1
}

// expectBack notes when each member should have heard that the run is void, and
// have joined again. One who has sent a vector hears it from a relay, which may have
// to be the next, and then needs a new connection.
func (r *run) expectBack() {
	for _, v := range r.members {
		need := r.answerTime(v)
		if !r.c.seated(v) {
			need += v.redial
		}
		if need = min(need, maxAwait); r.lost && v.listed && !r.c.seated(v) {
			need += protocol.RelaySilence + min(2*dialTrips*v.roundTrip, maxAwait)
		}
		v.due = r.c.Host.Now() + need
	}
}

// rerun has the blameless of a run without tokens start over, and drops the others.
func (r *run) rerun() {
	c := r.c
	var cleared []*voter
	for place, v := range r.members {
		switch answered := r.shuffle.Members().Has(place); {
		case !answered && (!r.lost || !c.seated(v)), r.blame != nil && r.blame.silent[v.join.Credential]:
			r.drop(v)
		case !c.Box.Cheated(v.index):
			if !answered && v.listed {
				c.pastOf(v).cuts++ // more time for the next deposit, in case all relays are slow
			}
			c.restart(v)
			cleared = append(cleared, v)
		}
	}
	if r.lost && c.next.index == r.relay {
		c.moveOn()
	}
	if cleared != nil {
		r.await(cleared)
	}
}

// await keeps short batches from starting until these members are back or
// overdue, so that they rerun together.
func (r *run) await(members []*voter) {
	c, now := r.c, r.c.Host.Now()
	var wait time.Duration
	few, spare := len(members)/8, time.Duration(0)
	if c.queue.PastLastCall(r.lanes, c.now()) >= 0 {
		few, spare = 0, min(r.slack, maxAwait) // whoever is left behind may find no other batch
	}
	pasts := make([]*past, len(members))
	for i, v := range members {
		a := &absence{due: v.due + spare, few: few, keeps: -1}
		if r.blame != nil {
			a.keeps = r.relay
		}
		pasts[i], wait = c.pastOf(v), max(wait, a.due-now)
		c.stopAwaiting(pasts[i])
		pasts[i].awaited, c.away = a, append(c.away, a)
	}
	if r.blame != nil {
		c.queue.Reunite(c.now().Add(wait))
	} else {
		c.queue.Gather(c.now().Add(wait))
	}
	c.after(wait, func() {
		for _, p := range pasts {
			c.stopAwaiting(p)
		}
	})
}

// welcomeBack takes the join of a voter who has a past.
func (c *Coordinator) welcomeBack(v *voter, p *past) {
	if a := p.awaited; a != nil && a.keeps == c.next.index {
		c.countOn(v)
	}
	c.stopAwaiting(p)
}

func (c *Coordinator) stopAwaiting(p *past) {
	back := p.awaited
	if back == nil {
		return
	}
	p.awaited, c.away = nil, slices.DeleteFunc(c.away, func(a *absence) bool { return a == back })
	var last time.Duration
	for _, a := range c.away {
		if last = max(last, a.due); len(c.away) > a.few {
			return
		}
	}
	var by time.Time
	if wait := last - c.Host.Now(); wait > 0 {
		by = c.now().Add(wait)
	}
	c.queue.Expect(by)
	c.stale = true
}

// regather waits for more of the last leader's voters, if this is one of them.
func (c *Coordinator) regather(a *door.Arrival, now time.Time) {
	if led := c.Host.Now() - c.began; led < maxRegather && a.Waited > led {
		c.queue.Gather(now.Add(regatherGap))
	}
}

// awaitSlack keeps a batch from starting at the bare floor, as it may after last
// call, while voters are still coming. One dropout would void it.
func (c *Coordinator) awaitSlack(now time.Time) {
	if waiting := c.queue.Len(); waiting < c.queue.Needed() && c.queue.PastLastCall(c.queue.Open(), now) >= 0 {
		c.queue.Gather(now.Add(slackGap))
	}
}
