package queue

import (
	"math"
	"slices"
	"time"

	"referendum/federation"
)

// tooSoon is the least notice that is of any use to a voter.
const tooSoon = 150 * time.Millisecond

// SlowLead is the notice that a slow voter needs: a dial at a round trip of 1.5 s.
const SlowLead = 6 * time.Second

// Soon returns the voters who are likely to start within lead, or in a final batch
// whose last call is within finalLead, and the slow within SlowLead. It gives at most two batches of a line, and
// none while batches fill at once, from arrivals or a backlog. It changes nothing.
func (q *Queue[V]) Soon(now time.Time, lead, finalLead time.Duration, absent int) (soon []*Ticket[V]) {
	rate := q.forecast.rate(now)
	if rate*tooSoon.Seconds() >= float64(q.mixing.Batch) || q.length > maxParty {
		return nil
	}
	then := now.Add(lead)
	for _, l := range q.lines {
		if len(l.tickets) == 0 {
			continue
		}
		soon = append(soon, q.slowSoon(l, now, atMost(rate, SlowLead, absent))...)
		if lastCall := q.timetable.LastCall(l.lanes); lastCall.Sub(now) <= finalLead {
			soon = append(soon, q.finalists(l, atMost(rate, max(lastCall.Sub(now), lead), absent))...)
		} else if p := q.party(l, then, absent); p.oldest != nil {
			trial := *l
			take, _ := q.take(&trial, &p, len(p.tickets)+atMost(rate, lead, absent), then, absent)
			soon = append(soon, p.tickets[:min(take, len(p.tickets))]...)
		}
	}
	return soon
}

// finalists returns a line's voters, unless those to come are unlikely to bring it to the floor.
func (q *Queue[V]) finalists(l *line[V], coming int) []*Ticket[V] {
	if len(l.tickets)+coming < q.mixing.Floor {
		return nil
	}
	return l.tickets[:min(len(l.tickets), 2*federation.MaxBatch)]
}

// slowSoon returns a line's slow voters, if the first of them may be called within SlowLead.
func (q *Queue[V]) slowSoon(l *line[V], now time.Time, coming int) []*Ticket[V] {
	if l.slow == 0 {
		return nil
	}
	slow := slices.DeleteFunc(slices.Clone(q.finalists(l, coming)), func(t *Ticket[V]) bool { return !t.Slow() })
	if len(slow) == 0 {
		return nil
	}
	// A held line may wait until last call. Its slow voters must not use up their
	// dials before then, since the final batch cannot wait for a fresh one.
	called := q.timetable.LastCall(l.lanes)
	if !l.held {
		called = q.due(called, slow[0])
	}
	if called.Sub(now) > SlowLead {
		return nil
	}
	return slow
}

// atMost returns a number of arrivals that a span is unlikely to exceed.
func atMost(rate float64, span time.Duration, absent int) int {
	mean := rate * span.Seconds()
	return min(int(mean+caution*math.Sqrt(mean)), absent)
}
