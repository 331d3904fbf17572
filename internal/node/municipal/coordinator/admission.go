package coordinator

import (
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/queue"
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
	// maxClockLag is how far overload may put the office's time behind a right clock.
	maxClockLag = time.Second
)

// A past is what the leader remembers of a voter who was in a run and has no
// tokens from it.
type past struct {
	since     time.Time     // of the voter's last ticket
	strikes   int           // runs left unfinished
	cuts      int           // those of them in which the voter was too slow
	notBefore time.Duration // end of the delay that the strikes have earned
	cutAt     time.Duration // when the voter was last cut, until they are back
	struckAt  time.Duration // when the last strike was earned
	resumes   time.Duration // what they need to be seen again, if they must ask the relay first
	awaited   *absence      // if cleared in a void run, and expected back at once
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
	if p.struckAt = c.Host.Now(); v.listed {
		p.resumes = v.resumeTime()
	}
	c.dropouts++
	if over := p.strikes - freeStrikes; over > 0 {
		p.notBefore = c.Host.Now() + min(time.Second<<min(over-1, 6), maxBackoff)
	}
}

// arrive takes a join from a door.
func (c *Coordinator) arrive(s seat, a *door.Arrival) {
	if a.Voter >= 0 && a.Voter < c.Roll.Len() && a.Join.Term == c.Term {
		c.admit(s, a, c.asked(a))
	}
}

// admit queues a join, or refuses it.
func (c *Coordinator) admit(s seat, a *door.Arrival, asked time.Time) {
	v := &voter{seat: s, index: a.Voter, join: a.Join, asked: asked}
	if earlier := c.present[v.index]; earlier != nil && earlier.run != nil && earlier.run.blame != nil {
		c.park(earlier, v, a)
		return
	}
	now := c.now()
	c.advance(now)
	if refusals := c.screen(v, now); refusals != nil {
		c.refuse(v, refusals...)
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
		if earlier.asked.Before(v.asked) {
			v.asked = earlier.asked
		}
	}
	if c.seen.Bit(v.index) == 0 {
		// Only once, or one voter could pass for a rush and so end the hold-back.
		c.seen.SetBit(&c.seen, v.index, 1)
		c.queue.Arrived(c.dialled(a, now))
		c.regather(a, now)
	}
	if p != nil {
		if p.cutAt != 0 && c.Host.Now()-p.cutAt < backAtOnce {
			c.dropouts-- // only slow
		}
		p.cutAt, p.resumes = 0, 0
		c.welcomeBack(v, p)
	}
	c.seats[s], c.present[v.index] = v, v
	c.keys[v.join.Pad], c.keys[v.join.Mail] = true, true
	c.queue.Add(&v.ticket)
	c.awaitSlack(now)
	c.inform(v, c.missed(v, c.queue.Over()&^v.ticket.Spent)...)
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
		c.admit(p.seat, p.arrival, p.asked)
	}
}

// screen returns the refusals that a join has earned, if any.
func (c *Coordinator) screen(v *voter, now time.Time) []protocol.Refusal {
	var refusal protocol.Refusal
	switch p, earlier := c.pasts[v.index], c.present[v.index]; {
	case c.Box.Cheated(v.index):
		refusal = protocol.Refusal{Code: protocol.Blamed}
	case earlier != nil && earlier.run != nil:
		refusal = protocol.Refusal{Code: protocol.Reserved, RetryAfter: retryReserved}
	case c.keys[v.join.Pad] || c.keys[v.join.Mail]:
		// A roster with a key twice is not valid, which would cost its whole batch.
		refusal = protocol.Refusal{Code: protocol.Malformed}
	case c.queue.Open()&^c.Box.Spent(v.index) == 0:
		return c.nothingOpen(v, now)
	case p != nil && p.notBefore > c.Host.Now():
		refusal = protocol.Refusal{Code: protocol.Backoff, RetryAfter: p.notBefore - c.Host.Now()}
	case earlier == nil && c.queue.Len() >= MaxWaiting:
		refusal = protocol.Refusal{Code: protocol.Overloaded, RetryAfter: retryOverloaded}
	default:
		return nil
	}
	return []protocol.Refusal{refusal}
}

// dialled returns when a voter began to connect, to this leader or its predecessor.
func (c *Coordinator) dialled(a *door.Arrival, now time.Time) time.Time {
	waited := a.Connected + min(a.RoundTrip*3/2, maxDialTime)
	if c.Host.Now()-c.began < believeWaits && c.Term > 1 {
		waited = max(waited, a.Waited)
	}
	return now.Add(-waited)
}

// asked returns when the visit began whose join has just come. Only the voter
// knows how long they were kept waiting, turned away or in void runs. Their word
// is taken, because it picks the wording of a refusal and changes nobody's turn.
// The age of the connection makes up for a join that its door read late.
func (c *Coordinator) asked(a *door.Arrival) time.Time {
	// The door's clock leaves out the join's way here, and does not lag under load
	// as the office's does.
	read := a.Read
	if now := c.now(); read.Sub(now) > maxClockLag {
		read = now
	}
	return read.Add(-max(a.Waited+a.RoundTrip/2, a.Connected))
}

// since returns the time from which a voter counts as waiting.
func (c *Coordinator) since(a *door.Arrival, p *past, now time.Time) time.Time {
	since := c.dialled(a, now)
	switch oldest, anyone := c.queue.Oldest(); {
	case p == nil:
	case p.awaited != nil:
		// Their last batch was due, so this one is.
		return c.queue.Overdue(p.since, now)
	case anyone && oldest.Before(since):
		// A dropout goes to the front, but does not hurry the batch.
		return oldest.Add(-time.Nanosecond)
	}
	return since
}
