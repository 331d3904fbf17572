package returns

import (
	"cmp"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/outbox"
)

// An office goes on sending a return until it hears that the district has it. An office between the two says so only once
// it has heard the same. So one that takes a return and is then lost for good holds up nothing: it is passed by.

const (
	// longestPause is the most time between two rounds.
	longestPause = 4 * time.Second
	// patience is how long an office may pass nothing on before the one above it is tried too.
	patience = 3750 * time.Millisecond
)

// A courier takes one book's returns upward. It stores nothing, and after a restart sends all of them again.
type courier struct {
	above  []*recipient // from the parent to the district
	outbox outbox.Outbox
}

// A recipient is an office above.
type recipient struct {
	office, majority int
	reached          []int         // by replica: so many of the book's filings have reached the district, it says
	passByAt         time.Duration // when its patience ends; zero if it has not been sent anything since it last got further
}

func (r *Registry) newCourier(s *shelf) (c courier) {
	c.outbox = outbox.Outbox{Host: r.Host, Line: r.Line, Longest: longestPause, Round: func() bool { return r.send(s) }}
	for _, office := range r.m.Ancestors(r.self.Office) {
		if o := &r.m.Offices[office]; o.Holds(s.Referendum) {
			c.above = append(c.above, &recipient{office: office, majority: o.Majority(), reached: make([]int, len(o.Replicas))})
		}
	}
	return c
}

// confirmed goes by a majority, since one replica might lie.
func (to *recipient) confirmed() int {
	return slices.Sorted(slices.Values(to.reached))[len(to.reached)-to.majority]
}

// delivered returns how many of the book's first filings are known to be at the district.
func (s *shelf) delivered() (n int) {
	if len(s.above) == 0 {
		return s.Len()
	}
	for _, to := range s.above {
		n = max(n, to.confirmed())
	}
	return n
}

// send is a round of a book's outbox. It goes on with a parent that was passed by, so that its own book is whole once it is back.
func (r *Registry) send(s *shelf) (again bool) {
	if len(s.above) == 0 || s.above[0].confirmed() == s.signed() {
		return false
	}
	r.deliver(s, s.above[0], s.above[0].confirmed())
	for i := 1; i < len(s.above) && r.Host.Now() >= s.above[i-1].passByAt && s.delivered() < s.signed(); i++ {
		r.deliver(s, s.above[i], s.delivered())
	}
	return true
}

// deliver sends to every replica, since any of them may be the only one that it reaches.
func (r *Registry) deliver(s *shelf, to *recipient, first int) {
	to.passByAt = cmp.Or(to.passByAt, r.Host.Now()+patience)
	message := encodeDelivery(s, first, min(first+perDelivery, s.signed()))
	for replica := range to.reached {
		r.Host.Send(federation.ReplicaID{Office: to.office, Replica: replica}, host.KindReturns, message)
	}
}

// Peer takes a message of host.KindReturns, and reports whether it has returns that the book lacks.
func (r *Registry) Peer(from federation.ReplicaID, message []byte) (isNews bool) {
	switch kind, body := split(message); {
	case !r.status.Ready:
	case kind == kindAck:
		r.takeAck(from, body)
	case kind == kindDelivery && r.ready() && r.m.Covers(r.self.Office, from.Office):
		d, err := r.openDelivery(body)
		if err != nil || d.total.Office != from.Office {
			r.Host.Log().Warn("refused a delivery of returns", "from", r.m.ReplicaName(from), "error", err)
			return false
		}
		if isNews = r.proposeNews(d, message); !isNews {
			r.acknowledge(from, d)
		}
	}
	return isNews
}

// Offer takes a delivery that another replica of this office has passed on.
func (r *Registry) Offer(message []byte) {
	if kind, body := split(message); kind == kindDelivery && r.ready() {
		if d, err := r.openDelivery(body); err == nil {
			r.proposeNews(d, message)
		}
	}
}

func (r *Registry) proposeNews(d delivery, entry []byte) (isNews bool) {
	news := r.shelf(d.total.Referendum).lacks(d.filings)
	if len(news) > 0 && r.mayPropose(news...) && len(r.signedOf(slices.Clone(news))) == len(news) {
		r.propose(slices.Clone(entry), news...)
	}
	return len(news) > 0
}

func (r *Registry) acknowledge(from federation.ReplicaID, d delivery) {
	s := r.shelf(d.total.Referendum)
	a, delivered := ack{referendum: s.Referendum, reached: d.first + len(d.filings)}, s.delivered()
	for _, f := range d.filings {
		if position, _ := s.Find(f); position >= delivered {
			a.reached = 0
		}
	}
	r.Host.Send(from, host.KindReturns, a.encode())
}

// takeAck can take the end of a delivery for all before it, since a delivery starts behind what has arrived.
func (r *Registry) takeAck(from federation.ReplicaID, body []byte) {
	a, err := parseAck(body)
	s := r.shelves[a.referendum]
	if err != nil || s == nil || a.reached > s.signed() {
		return
	}
	for _, to := range s.above {
		if to.office != from.Office {
			continue
		}
		before := to.confirmed()
		to.reached[from.Replica] = max(to.reached[from.Replica], a.reached)
		if to.confirmed() > before {
			to.passByAt = 0
			s.outbox.Send()
		}
	}
}
