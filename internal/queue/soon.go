package queue

import (
	"math"
	"time"

	"referendum/federation"
)

// tooSoon is the least notice that is of any use to a voter.
const tooSoon = 150 * time.Millisecond

// Soon returns the voters who are likely to start within lead, or in a final batch
// whose last call is within finalLead. It gives at most two batches of a line, and
// none while batches fill at once. It changes nothing.
func (q *Queue[V]) Soon(now time.Time, lead, finalLead time.Duration, absent int) (soon []*Ticket[V]) {
	rate := q.forecast.rate(now)
	if rate*tooSoon.Seconds() >= float64(q.mixing.Batch) {
		return nil
	}
	then := now.Add(lead)
	for _, l := range q.lines {
		if len(l.tickets) == 0 {
			continue
		}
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

// atMost returns a number of arrivals that a span is unlikely to exceed.
func atMost(rate float64, span time.Duration, absent int) int {
	mean := rate * span.Seconds()
	return min(int(mean+caution*math.Sqrt(mean)), absent)
}
