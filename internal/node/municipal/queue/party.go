package queue

import (
	"cmp"
	"slices"
	"time"

	"referendum/federation"
)

const (
	// leeway is how long before its last start a batch is hurried off, since
	// timers are late and steps take longer than they should.
	leeway = 200 * time.Millisecond
	// connecting is how long a usual voter takes from asking to joining.
	connecting = 300 * time.Millisecond
	// maxParty bounds the look down a long line. It is a batch and its reserve,
	// with room to spare, so that those behind make no difference to the next start.
	maxParty = 3 * federation.MaxBatch
)

// A party is those of a line who may start now.
//
// One who could not finish before the close is left out, or the whole batch
// would be too late. Slow voters sit out until the first of them is called, and
// then all go together, so that they hold up one batch in each spell of
// patience and not every batch.
type party[V any] struct {
	tickets []*Ticket[V] // the slow first, and each kind by age
	slow    int
	oldest  *Ticket[V] // of those who are in any batch that is cut from tickets

	hurry     time.Time // when the slowest must start, if any is slow
	lastStart time.Time // when the others must, if that is near
	again     time.Time // when the party will want another look
}

// Slow reports whether the voter would hold up a batch of ordinary voters.
func (t *Ticket[V]) Slow() bool { return t.Takes > maxRunTime }

// lastStart returns when a run with this voter must start, to end by a close.
// An ordinary voter may try for half of last call, however short that is.
func (q *Queue[V]) lastStart(t *Ticket[V], closes time.Time) time.Time {
	if t.Slow() {
		return closes.Add(-t.Takes)
	}
	return closes.Add(-min(t.Takes, q.mixing.LastCall/2))
}

func (q *Queue[V]) party(l *line[V], now time.Time, absent int) party[V] {
	lastCall := q.timetable.LastCall(l.lanes)
	closes := lastCall.Add(q.mixing.LastCall)
	if calm := closes.Add(-maxRunTime - leeway); l.slow == 0 && now.Before(calm) {
		return party[V]{tickets: l.tickets, oldest: l.tickets[0], again: calm}
	}
	var p party[V]
	var slow []*Ticket[V]
	var hurry time.Time
	for _, t := range l.tickets {
		if max(len(slow), len(p.tickets)) == maxParty {
			break
		}
		switch last := q.lastStart(t, closes); {
		case now.After(last):
		case t.Slow():
			slow, hurry = append(slow, t), earlier(hurry, last.Add(-leeway))
		default:
			p.tickets, p.lastStart = append(p.tickets, t), earlier(p.lastStart, last.Add(-leeway))
		}
	}
	if len(p.tickets) > 0 {
		p.oldest = p.tickets[0]
	}
	if slow != nil {
		q.callSlow(&p, slow, hurry, lastCall, now, absent)
	}
	return p
}

// callSlow puts the slow voters at the head of the party if they fill a batch,
// if the first of them is due, or if no later batch is sure to leave them time
// for a rerun.
func (q *Queue[V]) callSlow(p *party[V], slow []*Ticket[V], hurry, lastCall, now time.Time, absent int) {
	inGoodTime := hurry.Add(-maxRunTime)
	p.again = earlier(q.due(lastCall, slow[0]), inGoodTime)
	if len(slow) < q.mixing.Batch && now.Before(p.again) && q.forecast.atLeast(now, inGoodTime.Sub(now), absent) >= q.mixing.Batch+q.Needed() {
		return
	}
	if p.oldest == nil || len(slow) >= q.mixing.Floor || slow[0].Since.Before(p.oldest.Since) {
		p.oldest = slow[0]
	}
	p.tickets, p.slow, p.hurry, p.again = slices.Concat(slow, p.tickets), len(slow), hurry, time.Time{}
	if now.Before(hurry) {
		p.again = hurry
	}
}

// quickestLast orders the party by how long a run with each would take.
func (p *party[V]) quickestLast() {
	p.tickets = slices.SortedStableFunc(slices.Values(p.tickets), func(a, b *Ticket[V]) int { return cmp.Compare(b.Takes, a.Takes) })
}

// worthHurrying reports whether a line that has no reserve to spare should go
// whole, at the last moment that its slow voters can. Whoever asks in the time
// that is left will be stranded in their place, so it must be likely to save twice as many.
func (q *Queue[V]) worthHurrying(p *party[V], lastCall, now time.Time) bool {
	if p.slow == 0 || now.Before(p.hurry) {
		return false
	}
	closes, saved := lastCall.Add(q.mixing.LastCall), 0
	for _, t := range p.tickets[:p.slow] {
		if !q.lastStart(t, closes).After(later(now, lastCall).Add(connecting + leeway)) {
			saved++
		}
	}
	return q.forecast.rateOfLate(now)*lastCall.Add(connecting).Sub(now).Seconds() < float64(saved)/2
}
