package door

import (
	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
)

// A Book keeps joins until the log has them. Package guestbook has the real one.
type Book interface {
	Enter(w ballotbox.Waiter, kept func())
	// Opened returns the lanes that have opened, by the log.
	Opened() federation.Lanes
}

// giveTicket answers a genuine join once it is on this replica's disk, so that a voter who has
// a ticket is not forgotten. The leader gets the join meanwhile. A slow disk keeps the ticket
// back only until the next beat, or until the door has news for the voter.
func (d *Door) giveTicket(g *guest, a *Arrival) {
	g.ticket, g.spoke = a.Ticket.Frame(), d.Host.Now()
	g.withheld = append(g.withheld, g.ticket)
	lanes, stay := d.punctual(a), g.stay
	if lanes == 0 {
		d.sendWithheld(g)
		return
	}
	d.Book.Enter(ballotbox.Waiter{Lanes: lanes, Request: a.Request(d.Signer.Manifest())}, func() {
		if g.stay == stay {
			d.sendWithheld(g)
		}
	})
}

func (d *Door) sendWithheld(g *guest) {
	for _, frame := range g.withheld {
		g.spoke = d.Host.Now()
		d.Host.Reply(g.conn, frame)
	}
	g.withheld = nil
}

// punctual returns the open lanes whose last call a join has made. It leaves out those that are past their closing time. The log's
// waiters are served even after the doors have shut, and from the closing time on only the leader knows whether they have.
func (d *Door) punctual(a *Arrival) (lanes federation.Lanes) {
	if d.Book == nil {
		return 0
	}
	for lane := range (a.Lanes & d.Book.Opened()).All() {
		asked := a.Ticket.Asked
		if asked < d.opens(lane) {
			asked = a.Began
		}
		if asked <= d.lastCall(lane) && d.Clock().Before(d.Closes(lane)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}
