package coordinator

import (
	"time"

	"referendum/internal/node/municipal/queue"
	"referendum/protocol"
)

// This file tells voters of the referenda that are over for them. The voter's
// client stays for any others, so a refusal here need not end the connection.

// advance refuses the voters for whom a referendum's last batch has gone.
func (c *Coordinator) advance(now time.Time) {
	for _, miss := range c.queue.Advance(now, c.closing|c.Box.Closed()) {
		v := miss.Ticket.Voter
		refusals := c.missed(v, miss.Lanes)
		if miss.Left {
			c.dismiss(v, refusals...)
			c.release(v)
		} else {
			c.inform(v, refusals...)
		}
	}
}

// missed returns the refusals of some referenda that are over: stranded where
// the voter asked by last call, and closed where not.
func (c *Coordinator) missed(v *voter, lanes queue.Lanes) (refusals []protocol.Refusal) {
	inTime := c.queue.InTime(v.asked)
	if stranded := lanes & inTime; stranded != 0 {
		refusals = append(refusals, protocol.Refusal{Code: protocol.Stranded, Referenda: queue.Pick(stranded, c.referenda)})
	}
	if closed := lanes &^ inTime; closed != 0 {
		refusals = append(refusals, protocol.Refusal{Code: protocol.Closed, Referenda: queue.Pick(closed, c.referenda)})
	}
	return refusals
}

// nothingOpen says why no batch can give a voter a token now, for each
// referendum in turn.
func (c *Coordinator) nothingOpen(v *voter, now time.Time) []protocol.Refusal {
	spent, opens := c.Box.Spent(v.index), c.queue.NextOpening(now)
	refusals := c.missed(v, c.queue.Over()&^spent)
	switch {
	case spent&c.queue.Open() == 0 && !opens.IsZero():
		// To hear "served" would end the visit of one who is here for what opens next.
		if spent != 0 {
			refusals = append(refusals, protocol.Refusal{Code: protocol.Closed, Referenda: queue.Pick(spent, c.referenda)})
		}
		return append(refusals, protocol.Refusal{Code: protocol.NotOpen, RetryAfter: opens.Sub(now)})
	case spent != 0:
		return append(refusals, protocol.Refusal{Code: protocol.Served, Referenda: queue.Pick(spent, c.referenda)})
	case refusals == nil:
		return []protocol.Refusal{{Code: protocol.Closed}} // the office holds no referendum
	}
	return refusals
}
