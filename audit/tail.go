package audit

import (
	"bytes"
	"errors"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// A tail is some of the entries that follow a log's last ballot: the officials'
// orders, and then the requests of the voters who were not served.
type tail struct {
	entry   int // the index of the first
	entries []record.Entry
}

// checkTail verifies the signatures of a tail, and returns its opened orders.
func (o *checker) checkTail(t *tail) (orders []*record.Order, _ error) {
	var signatures sig.Batch
	for i, entry := range t.entries {
		if q := entry.Request; q != nil {
			signatures.Add(q.Credential, q.Digest(o.manifest, o.office), q.Signature)
			continue
		}
		order, err := record.OpenOrder(o.manifest, entry.Order)
		if err != nil {
			return nil, t.at(i, err)
		}
		orders = append(orders, order)
	}
	if bad := signatures.Verify(); bad != nil {
		return nil, t.at(len(orders)+bad[0], errors.New("the request's signature is false"))
	}
	return orders, nil
}

func (t *tail) at(offset int, err error) error {
	return api.EntryError{Index: t.entry + offset, Err: invalidError{err}}
}

// addTail counts a tail whose signatures are true. All batches have been counted.
func (c *recount) addTail(t *tail, orders []*record.Order) error {
	for i, entry := range t.entries {
		var err error
		if i < len(orders) {
			err = c.addOrder(orders[i])
		} else {
			err = c.addRequest(entry.Request, entry.Held)
		}
		if err != nil {
			return t.at(i, err)
		}
	}
	return nil
}

func (c *recount) addOrder(order *record.Order) error {
	if err := c.entitlements.Check(order); err != nil {
		return err
	}
	ended := c.entitlements.Apply(order)
	c.tally.CountOrder(order)
	c.noteMove(order, false)
	switch {
	case order.Withdraw != nil:
		c.changes.Withdrawn = order.Withdraw.Reason
	case order.Extend != nil:
		c.noteExtension(order)
	case order.Register != nil:
		c.tally.Paper += uint64(len(ended))
		c.changes.Cards += len(ended)
	case order.Cancel != nil:
		c.changes.Cancelled[order.Cancel.Cause]++
	}
	return nil
}

func (c *recount) noteExtension(order *record.Order) {
	if e := order.Extend; e != nil {
		c.changes.Extensions = append(c.changes.Extensions, Extension{Closes: e.Closes, Reason: e.Reason, Paper: e.Paper})
	}
}

func (c *recount) addRequest(q *federation.Request, held bool) error {
	office := &c.manifest.Offices[c.seal.Office]
	place, found := c.roll.Index(q.Credential)
	switch {
	case c.tally.NotServed > 0 && bytes.Compare(c.lastRequest[:], q.Credential[:]) >= 0:
		return errors.New("the request is repeated or out of order")
	case !found || !c.entitlements.Entitled(place):
		return errors.New("the request is not that of an eligible voter")
	case q.Lanes&office.LanesOf(c.seal.Referendum) == 0:
		return errors.New("the request is not for this referendum")
	case c.served[place]:
		return errors.New("the request is of a voter who has a token")
	case held && (c.seal.Tokens > 0 || !record.MarksHeld(c.manifest)):
		return errors.New("the request is marked as held, which this log cannot have")
	}
	c.lastRequest, c.listed[place] = q.Credential, true
	if held {
		c.held = append(c.held, place)
	}
	c.tally.NotServed++
	return nil
}

// Changes are what officials' orders did to one referendum at one municipal office.
type Changes struct {
	Office     string `json:"office"`
	Referendum string `json:"referendum"`
	// Cancelled counts credentials by cause. Each lost one was replaced.
	Cancelled  map[record.Cause]int `json:"cancelled,omitempty"`
	Extensions []Extension          `json:"extensions,omitempty"`
	// Withdrawn is the reason for which the office stopped taking ballots before the close, if it did.
	Withdrawn string `json:"withdrawn,omitempty"`
	// Cards counts the residents whom desks registered for paper.
	Cards int                `json:"cards,omitempty"`
	Roll  record.RollChanges `json:"roll,omitzero"`
	// Late counts what orders did after the close. All the above are from before it, except for extensions of the paper polls.
	Late record.Amended `json:"late,omitzero"`
	// LateCancelled counts the credentials that were cancelled after the close, by each cause but paper and a move.
	LateCancelled map[record.Cause]int `json:"late_cancelled,omitempty"`
}

func (c *Changes) any() bool {
	return len(c.Cancelled)+len(c.LateCancelled)+len(c.Extensions)+c.Cards > 0 || c.Withdrawn != "" || !c.Roll.IsZero() || !c.Late.IsZero()
}

// An Extension is one order that moved the closing time.
type Extension struct {
	Closes time.Time `json:"closes"`
	Reason string    `json:"reason"`
	Paper  bool      `json:"paper,omitempty"` // only the paper polls stayed open
}
