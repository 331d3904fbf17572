// Package queue decides when a municipal office starts a batch, and who is in
// it. It has no clock: every call is told the office's time.
//
// A batch starts when it is full, or when its oldest voter's patience has run
// out and enough wait to stay above the floor after dropouts. Near last call
// the queue holds back as many voters as the final batch may lack.
package queue

import (
	"slices"
	"sort"
	"time"

	"referendum/federation"
)

// Lanes is a set of an office's referenda, by their position in its list.
type Lanes uint32

// Has reports whether the set holds a position.
func (l Lanes) Has(lane int) bool { return l&(1<<lane) != 0 }

// Pick returns the items at the positions in l.
func Pick[T any](l Lanes, items []T) []T {
	var picked []T
	for lane, item := range items {
		if l.Has(lane) {
			picked = append(picked, item)
		}
	}
	return picked
}

// A Ticket is one voter's place. Its fields must not change while it waits.
type Ticket[V any] struct {
	Voter V
	Since time.Time // from when the voter counts as waiting; the oldest go first
	Spent Lanes     // referenda whose token the voter already has
	// Takes is how long a run with this voter takes, up to its ballots.
	Takes time.Duration
}

// A Batch is voters who start a run together.
type Batch[V any] struct {
	Lanes   Lanes
	Tickets []*Ticket[V]
}

// A Miss is a voter for whom no batch of some referenda will come.
type Miss[V any] struct {
	Ticket *Ticket[V]
	Lanes  Lanes
	Left   bool // nothing remains to wait for, so the ticket is out of the queue
}

// A Queue holds one office's waiting voters.
type Queue[V any] struct {
	mixing     federation.Mixing
	timetable  timetable
	open, over Lanes
	lines      []*line[V] // voters who want different lanes cannot share a run
	length     int
	settled    time.Time // all who asked by then have joined
	gathering  time.Time // no short batch starts before it
	reunion    time.Time // nor a full one that would leave those on their way a long wait
	forecast   forecast
	losses     losses
}

// A line holds the tickets that want the same lanes, oldest first.
type line[V any] struct {
	lanes   Lanes
	tickets []*Ticket[V]
	slow    int  // how many of them are
	held    bool // a batch was due, and has waited for more voters
}

// New returns the empty queue of an office.
func New[V any](m *federation.Manifest, office int) *Queue[V] {
	return &Queue[V]{mixing: m.Mixing, timetable: newTimetable(m, office), losses: newLosses()}
}

// Len returns the number of voters waiting.
func (q *Queue[V]) Len() int { return q.length }

// Oldest returns when the longest wait began, if anyone waits.
func (q *Queue[V]) Oldest() (since time.Time, ok bool) {
	for _, l := range q.lines {
		if len(l.tickets) > 0 && (!ok || l.tickets[0].Since.Before(since)) {
			since, ok = l.tickets[0].Since, true
		}
	}
	return since, ok
}

// Arrived counts a voter's first visit toward the forecast of arrivals. It takes
// the time at which they asked, so that those who come back to a new leader all
// at once are no rush.
func (q *Queue[V]) Arrived(asked time.Time) { q.forecast.observe(asked) }

// Ended tells the queue how many of a run's voters were lost on the way.
func (q *Queue[V]) Ended(started, lost int) { q.losses.observe(started, lost) }

// PastLastCall returns the time since the first last call of some lanes, which
// is negative before it. After it, a voter who is cut from a run may find no other.
func (q *Queue[V]) PastLastCall(lanes Lanes, now time.Time) time.Duration {
	return now.Sub(q.timetable.LastCall(lanes))
}

// Open returns the referenda for which a batch could start, as of the last
// call of Advance.
func (q *Queue[V]) Open() Lanes { return q.open }

// Over returns the referenda for which no more batches will start, as of the
// last call of Advance.
func (q *Queue[V]) Over() Lanes { return q.over }

// InTime returns the referenda whose last call a voter made, who asked at a time.
func (q *Queue[V]) InTime(asked time.Time) Lanes {
	return q.timetable.where(func(w window) bool { return !asked.After(w.lastCall) })
}

// NextOpening returns when the next referendum opens, or the zero time.
func (q *Queue[V]) NextOpening(now time.Time) time.Time { return q.timetable.NextOpening(now) }

// Gather keeps short batches from starting before a time, because many voters
// are known to be on their way.
func (q *Queue[V]) Gather(until time.Time) {
	if until.After(q.gathering) {
		q.gathering = until
	}
}

// Reunite is Gather for the members of a jammed run, who are only moments away.
// Newcomers are not to fill a batch with the first of them, and leave out the last.
func (q *Queue[V]) Reunite(until time.Time) {
	q.Gather(until)
	q.reunion = until
}

// Expect brings forward the time by which they will all have come.
func (q *Queue[V]) Expect(by time.Time) {
	if q.gathering = by; by.Before(q.reunion) {
		q.reunion = by
	}
}

// Settle says that everyone who asked by a last call has joined, so that the
// final batch need not wait out its grace.
func (q *Queue[V]) Settle(lastCall time.Time) {
	if lastCall.After(q.settled) {
		q.settled = lastCall
	}
}

// NextLastCall returns the first last call after a time, or the zero time.
func (q *Queue[V]) NextLastCall(after time.Time) time.Time {
	return q.timetable.LastCall(q.timetable.where(func(w window) bool { return w.lastCall.After(after) }))
}

// Overdue moves the start of a wait back, if need be, so far that its patience
// has run out.
func (q *Queue[V]) Overdue(since, now time.Time) time.Time {
	return earlier(since, now.Add(-q.mixing.Patience))
}

// Add queues a ticket, which must want one of the Open lanes.
func (q *Queue[V]) Add(t *Ticket[V]) {
	l := q.line(t)
	at := sort.Search(len(l.tickets), func(i int) bool { return l.tickets[i].Since.After(t.Since) })
	l.tickets = slices.Insert(l.tickets, at, t)
	q.count(l, t, 1)
}

// Remove takes a ticket out, if it is waiting.
func (q *Queue[V]) Remove(t *Ticket[V]) {
	l := q.line(t)
	if at := slices.Index(l.tickets, t); at >= 0 {
		l.tickets = slices.Delete(l.tickets, at, at+1)
		q.count(l, t, -1)
	}
}

func (q *Queue[V]) count(l *line[V], t *Ticket[V], change int) {
	q.length += change
	if t.Slow() {
		l.slow += change
	}
}

func (q *Queue[V]) line(t *Ticket[V]) *line[V] {
	lanes := q.open &^ t.Spent
	for _, l := range q.lines {
		if l.lanes == lanes {
			return l
		}
	}
	q.lines = append(q.lines, &line[V]{lanes: lanes})
	return q.lines[len(q.lines)-1]
}

// Advance opens and ends lanes as the timetable says, and returns the voters
// who have missed one. Referenda in closed end at once, whatever the time.
func (q *Queue[V]) Advance(now time.Time, closed Lanes) []Miss[V] {
	// A lane that has opened stays open until its end, even if the clock steps back.
	q.over = q.timetable.Ended(now) | closed
	open := (q.open | q.timetable.Opened(now)) &^ q.over
	if open == q.open {
		return nil
	}
	var misses []Miss[V]
	lines := q.lines
	q.open, q.lines, q.length = open, nil, 0
	for _, l := range lines {
		for _, t := range l.tickets {
			left := open&^t.Spent == 0
			if lost := l.lanes &^ open; lost != 0 {
				misses = append(misses, Miss[V]{t, lost, left})
			}
			if !left {
				q.Add(t)
			}
		}
	}
	return misses
}

// Next takes a batch out of the queue if one is due. Otherwise it returns when
// to call Advance and Next again, should nobody come or go before then.
// Absent is how many voters on the roll have no token and no ticket.
func (q *Queue[V]) Next(now time.Time, absent int) (batch Batch[V], again time.Time) {
	again = q.timetable.NextChange(now)
	for _, l := range q.lines {
		if len(l.tickets) < q.mixing.Floor {
			continue
		}
		p := q.party(l, now, absent)
		take, due := q.take(l, &p, len(p.tickets), now, absent)
		if take > 0 {
			return Batch[V]{Lanes: l.lanes, Tickets: q.cut(l, p.tickets, take)}, now
		}
		again = earlier(again, earlier(p.again, due))
	}
	return Batch[V]{}, again
}

// cut removes the first n of ready from the line.
func (q *Queue[V]) cut(l *line[V], ready []*Ticket[V], n int) []*Ticket[V] {
	taken := slices.Clone(ready[:n])
	if slices.Equal(taken, l.tickets[:n]) {
		l.tickets = slices.Delete(l.tickets, 0, n)
	} else {
		l.tickets = slices.DeleteFunc(l.tickets, func(t *Ticket[V]) bool { return slices.Contains(taken, t) })
	}
	for _, t := range taken {
		q.count(l, t, -1)
	}
	l.held = false
	return taken
}

// earlier returns the earlier time. The zero time stands for never.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// later returns the later time.
func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
