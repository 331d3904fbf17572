package coordinator

import (
	"time"

	"referendum/internal/door"
	"referendum/internal/queue"
	"referendum/protocol"
)

// How long a voter is told to wait before asking again.
const (
	retryReserved   = 500 * time.Millisecond
	retrySuperseded = 3 * time.Second
	retryOverloaded = 2 * time.Second
)

var superseded = protocol.Refusal{Code: protocol.Superseded, RetryAfter: retrySuperseded}

const (
	// freeStrikes is how many runs a voter may leave unfinished without a delay.
	freeStrikes = 2
	// backAtOnce is how soon a voter who was cut, but never gone, joins again.
	backAtOnce = 2 * time.Second
	maxBackoff = time.Minute
	// believeWaits is how long into a term a leader takes voters at their word
	// about the time they spent with its predecessor. Later, the claim could
	// only serve to cut the queue and to make batches small.
	believeWaits = 15 * time.Second
	// maxAwait bounds the wait for the members of a void run. It holds up every
	// short batch, the final one too, and a slow member may never come.
	maxAwait = 1500 * time.Millisecond
)

// A past is what the leader remembers of a voter who was in a run and has no
// tokens from it.
type past struct {
	since     time.Time     // when the voter first asked
	strikes   int           // runs left unfinished
	cuts      int           // those of them in which the voter was too slow
	notBefore time.Duration // end of the delay that the strikes have earned
	cutAt     time.Duration // when the voter was last cut, until they are back
	awaited   bool          // cleared in a void run, and expected back at once
}

func (c *Coordinator) pastOf(v *voter) *past {
	p := c.pasts[v.index]
	if p == nil {
		p = &past{}
		c.pasts[v.index] = p
	}
	p.since = v.ticket.Since
	return p
}

// strike notes that a voter did not finish a run. Silence proves nothing, so it
// earns only a delay that doubles, and more time to answer in the next run.
func (c *Coordinator) strike(v *voter) {
	p := c.pastOf(v)
	if p.strikes++; v.pending {
		p.cuts, p.cutAt = p.cuts+1, c.Host.Now()
	}
	c.dropouts++
	if over := p.strikes - freeStrikes; over > 0 {
		p.notBefore = c.Host.Now() + min(time.Second<<min(over-1, 6), maxBackoff)
	}
}

// await keeps short batches from starting until the blameless members of a
// void run are back, so that they rerun together, or until wait has passed.
func (c *Coordinator) await(members []*voter, wait time.Duration) {
	pasts, wait := make([]*past, len(members)), min(wait, maxAwait)
	for i, v := range members {
		pasts[i] = c.pastOf(v)
		if !pasts[i].awaited {
			pasts[i].awaited = true
			c.awaited++
		}
	}
	c.queue.Gather(c.now().Add(wait))
	c.after(wait, func() {
		for _, p := range pasts {
			c.stopAwaiting(p)
		}
	})
}

func (c *Coordinator) stopAwaiting(p *past) {
	if !p.awaited {
		return
	}
	p.awaited = false
	if c.awaited--; c.awaited == 0 {
		c.queue.Gathered()
		c.stale = true
	}
}

// arrive queues a join, or refuses it.
func (c *Coordinator) arrive(s seat, a *door.Arrival) {
	if a.Voter < 0 || a.Voter >= c.Roll.Len() || a.Join.Term != c.Term {
		return
	}
	v := &voter{seat: s, index: a.Voter, join: a.Join}
	if earlier := c.present[v.index]; earlier != nil && earlier.run != nil && earlier.run.blame != nil {
		c.park(earlier, v, a)
		return
	}
	now := c.now()
	c.advance(now)
	if refusal := c.screen(v, now); refusal.Code != 0 {
		c.refuse(v, refusal)
		return
	}
	p := c.pasts[v.index]
	v.fit(a, p)
	c.roundTrips.add(v.roundTrip)
	v.ticket = queue.Ticket[*voter]{Voter: v, Since: c.since(a, p, now), Spent: c.Box.Spent(v.index), Takes: v.takes()}
	if earlier := c.present[v.index]; earlier != nil {
		// The earlier connection may be dead, so the newer one gets the place.
		c.dismiss(earlier, superseded)
		c.queue.Remove(&earlier.ticket)
		c.release(earlier)
		v.ticket.Since = earlier.ticket.Since
	}
	if c.seen.Bit(v.index) == 0 {
		// Only once, or one voter could pass for a rush and so end the hold-back.
		c.seen.SetBit(&c.seen, v.index, 1)
		c.queue.Arrived(now)
	}
	if p != nil {
		if p.cutAt != 0 && c.Host.Now()-p.cutAt < backAtOnce {
			c.dropouts-- // only slow
		}
		p.cutAt = 0
		c.stopAwaiting(p)
	}
	c.seats[s], c.present[v.index] = v, v
	c.keys[v.join.Pad], c.keys[v.join.Mail] = true, true
	c.queue.Add(&v.ticket)
	c.watch(v)
	c.stale = true
}

// A parked join waits for the verdict on its voter's last run.
type parked struct {
	*voter
	arrival *door.Arrival
}

// park keeps the latest join of a member whose run is in blame. It has a seat,
// so that it is kept alive and its leaving is noticed.
func (c *Coordinator) park(member, v *voter, a *door.Arrival) {
	if member.next != nil {
		c.dismiss(member.next.voter, superseded)
	}
	member.next, c.seats[v.seat] = &parked{v, a}, v
	c.watch(v)
	c.stale = true
}

func (c *Coordinator) unpark(p *parked) {
	if p != nil && c.seats[p.seat] == p.voter {
		delete(c.seats, p.seat)
		c.arrive(p.seat, p.arrival)
	}
}

// screen returns the refusal that a join has earned, or one with code 0.
func (c *Coordinator) screen(v *voter, now time.Time) protocol.Refusal {
	spent, earlier := c.Box.Spent(v.index), c.present[v.index]
	switch p := c.pasts[v.index]; {
	case c.Box.Cheated(v.index):
		return protocol.Refusal{Code: protocol.Blamed}
	case earlier != nil && earlier.run != nil:
		return protocol.Refusal{Code: protocol.Reserved, RetryAfter: retryReserved}
	case c.keys[v.join.Pad] || c.keys[v.join.Mail]:
		// A roster with a key twice is not valid, which would cost its whole batch.
		return protocol.Refusal{Code: protocol.Malformed}
	case c.queue.Open()&^spent == 0:
		return c.nothingOpen(spent, now)
	case p != nil && p.notBefore > c.Host.Now():
		return protocol.Refusal{Code: protocol.Backoff, RetryAfter: p.notBefore - c.Host.Now()}
	case earlier == nil && c.queue.Len() >= MaxWaiting:
		return protocol.Refusal{Code: protocol.Overloaded, RetryAfter: retryOverloaded}
	}
	return protocol.Refusal{}
}

// nothingOpen says why no batch can give a voter a token now.
func (c *Coordinator) nothingOpen(spent queue.Lanes, now time.Time) protocol.Refusal {
	opens := c.queue.NextOpening(now)
	switch {
	case spent&c.queue.Open() == 0 && !opens.IsZero():
		return protocol.Refusal{Code: protocol.NotOpen, RetryAfter: opens.Sub(now)}
	case spent != 0:
		return protocol.Refusal{Code: protocol.Served, Referenda: queue.Pick(spent, c.referenda)}
	}
	return protocol.Refusal{Code: protocol.Closed, Referenda: c.referenda}
}

// since returns the time from which a voter counts as waiting.
func (c *Coordinator) since(a *door.Arrival, p *past, now time.Time) time.Time {
	waited := a.Connected + min(a.RoundTrip*3/2, maxDialTime)
	if c.Host.Now()-c.began < believeWaits && c.Term > 1 {
		waited = max(waited, a.Waited)
	}
	since := now.Add(-waited)
	switch oldest, anyone := c.queue.Oldest(); {
	case p == nil:
	case p.awaited:
		// Their last batch was due, so this one is.
		return c.queue.Overdue(p.since, now)
	case anyone && oldest.Before(since):
		// A dropout goes to the front, but does not hurry the batch.
		return oldest.Add(-time.Nanosecond)
	}
	return since
}
