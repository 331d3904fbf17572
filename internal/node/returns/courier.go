package returns

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
)

// An office goes on sending a return until it hears that the district has it. An office between the two says so only once
// it has heard the same. So one that takes a return and is then lost for good holds up nothing: it is passed by.

const (
	// The pause between two rounds doubles while nothing moves.
	firstPause, longestPause = 250 * time.Millisecond, 4 * time.Second
	// maxMisses is how many rounds an office may pass nothing on before the one above it is tried too.
	maxMisses = 4
)

// A courier takes one book's returns upward. It stores nothing, and after a restart sends all of them again.
type courier struct {
	above []*recipient // from the parent to the district
	pause time.Duration
	stop  func() // of the next round's timer, or nil
}

// A recipient is an office above.
type recipient struct {
	office, majority int
	reached          []int // by replica: so many of the book's filings have reached the district, it says
	misses           int
}

func (r *Registry) newCourier(referendum int) (c courier) {
	for _, office := range r.m.Ancestors(r.self.Office) {
		if o := &r.m.Offices[office]; o.Holds(referendum) {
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

// dispatch sends what is due at once, since something has moved.
func (r *Registry) dispatch(s *shelf) {
	if s.stop != nil && s.pause > firstPause {
		s.stop()
		s.stop = nil
	}
	s.pause = firstPause
	r.send(s)
}

// send goes on with a parent that was passed by, so that its own book is whole once it is back.
func (r *Registry) send(s *shelf) {
	if len(s.above) == 0 || s.above[0].confirmed() == s.signed() {
		return
	}
	asked := s.above[:1]
	r.deliver(s, asked[0], asked[0].confirmed())
	for len(asked) < len(s.above) && asked[len(asked)-1].misses >= maxMisses && s.delivered() < s.signed() {
		asked = s.above[:len(asked)+1]
		r.deliver(s, asked[len(asked)-1], s.delivered())
	}
	if s.stop != nil {
		return
	}
	s.stop = r.Host.After(s.pause, func() {
		for _, to := range asked {
			to.misses++
		}
		s.stop, s.pause = nil, min(2*s.pause, longestPause)
		r.send(s)
	})
}

// deliver sends to every replica, so the leader is among them and none need pass anything on.
func (r *Registry) deliver(s *shelf, to *recipient, first int) {
	message := encodeDelivery(s, first, min(first+perDelivery, s.signed()))
	for replica := range to.reached {
		r.Host.Send(federation.ReplicaID{Office: to.office, Replica: replica}, host.KindReturns, message)
	}
}

// Peer takes a message of host.KindReturns.
func (r *Registry) Peer(from federation.ReplicaID, message []byte) {
	switch kind, body := split(message); {
	case !r.status.Ready:
	case kind == kindAck:
		r.takeAck(from, body)
	case kind == kindDelivery && r.ready() && r.m.Covers(r.self.Office, from.Office):
		d, err := r.openDelivery(body)
		if err != nil || d.total.Office != from.Office {
			r.Host.Log().Warn("refused a delivery of returns", "from", r.m.ReplicaName(from), "error", err)
			return
		}
		r.takeDelivery(from, d, message)
	}
}

func (r *Registry) takeDelivery(from federation.ReplicaID, d delivery, entry []byte) {
	s := r.shelf(d.total.Referendum)
	if news := s.lacks(d.filings); len(news) > 0 {
		if slices.ContainsFunc(news, r.mayPropose) && len(r.signedOf(slices.Clone(news))) == len(news) {
			r.propose(slices.Clone(entry), news...)
		}
		return
	}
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
			to.misses = 0
			r.dispatch(s)
		}
	}
}
