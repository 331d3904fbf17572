package audit

import (
	"referendum/record"
	"referendum/sig"
)

// moves are the residents who have left or joined one municipal office in one referendum.
type moves struct {
	left    map[sig.PublicKey]int // the office to which each went
	arrived []arrival
}

type arrival struct {
	*record.Departure
	late bool
}

func (c *recount) noteMove(order *record.Order, late bool) {
	switch {
	case order.Admit != nil && order.Admit.Departure != nil && !c.gainsQuestion(order.Admit.Departure):
		c.moves.arrived = append(c.moves.arrived, arrival{order.Admit.Departure, late})
	case order.Cancel != nil && order.Cancel.Cause == record.Moved:
		if c.moves.left == nil {
			c.moves.left = map[sig.PublicKey]int{}
		}
		c.moves.left[order.Cancel.Credential] = order.Cancel.To
	}
}

// gainsQuestion reports whether a resident has moved within the box from a place that is not
// asked this question. Its record then has no cancellation of the former letter.
func (c *recount) gainsQuestion(d *record.Departure) bool {
	o := &c.manifest.Offices[c.seal.Office]
	former, onRoll := c.roll.Index(d.Credential)
	return onRoll && o.LanesAt(former)&o.LanesOf(c.seal.Referendum) == 0
}

// checkMoves holds each departure that an office has signed against that office's own record, where the audit has read both.
func (w *walker) checkMoves() {
	for at, here := range w.moves {
		for _, a := range here.arrived {
			from := place{a.From, at.referendum}
			there, read := w.moves[from]
			if to, left := there.left[a.Credential]; !read || left && to == at.office {
				continue
			}
			const fault = "it signed that the credential %x has moved to %s, but its own record has no such cancellation"
			if id := w.manifest.Offices[at.office].ID; a.late { // the move may have come between the two readings
				w.note(from, fault+" yet", a.Credential[:], id)
			} else {
				w.fail(from, invalid(fault, a.Credential[:], id))
			}
		}
	}
}
