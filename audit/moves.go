package audit

import (
	"slices"

	"referendum/record"
	"referendum/sig"
)

// moves are the residents who have left or joined one municipal office in one referendum.
type moves struct {
	left    map[sig.PublicKey]int // the office to which each went
	arrived []arrival
	unasked []sig.PublicKey // of other classes and places, so that this record has no cancellation of them
}

type arrival struct {
	*record.Departure
	late bool
}

func (c *recount) noteMove(order *record.Order, late bool) {
	switch {
	case order.Admit != nil && order.Admit.Departure != nil:
		c.moves.arrived = append(c.moves.arrived, arrival{order.Admit.Departure, late})
	case order.Cancel != nil && order.Cancel.Cause == record.Moved:
		if c.moves.left == nil {
			c.moves.left = map[sig.PublicKey]int{}
		}
		c.moves.left[order.Cancel.Credential] = order.Cancel.To
	}
}

// allMoves adds the letters whose holders can gain this question by a move.
func (c *recount) allMoves() moves {
	all, o := c.moves, &c.manifest.Offices[c.seal.Office]
	for place, lane := 0, o.LanesOf(c.seal.Referendum)&o.QuestionLanes(); lane != 0 && len(o.Cohorts) > 0 && place < c.roll.Len(); place++ {
		if o.LanesAt(place)&lane == 0 {
			all.unasked = append(all.unasked, c.roll.Key(place))
		}
	}
	return all
}

// checkMoves holds each departure that an office has signed against that office's own record, where the audit has read both.
func (w *walker) checkMoves() {
	for at, here := range w.moves {
		for _, a := range here.arrived {
			from := place{a.From, at.referendum}
			there, read := w.moves[from]
			if to, left := there.left[a.Credential]; !read || left && to == at.office || slices.Contains(there.unasked, a.Credential) {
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
