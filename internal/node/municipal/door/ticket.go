package door

import (
	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
)

// A Book keeps joins until the log has them. Package guestbook has the real ones.
type Book interface {
	// Enter calls kept when the join is as safe as the book can make it. That takes no longer than timing.Slack.
	Enter(w ballotbox.Waiter, kept func())
}

// giveTicket answers a genuine join once the book has kept it, so that a voter who has
// a ticket is not forgotten. The leader gets the join meanwhile, and its answers wait behind the ticket.
func (d *Door) giveTicket(g *guest, a *Arrival) {
	g.ticket, g.spoke = a.Ticket.Frame(), d.Host.Now()
	g.withheld = append(g.withheld, g.ticket)
	if lanes := d.punctual(a); lanes != 0 && d.Book != nil {
		d.Book.Enter(ballotbox.Waiter{Lanes: lanes, Request: a.Request(d.Signer.Manifest())}, func() { d.sendWithheld(g) })
	} else {
		d.sendWithheld(g)
	}
}

func (d *Door) sendWithheld(g *guest) {
	for _, frame := range g.withheld {
		g.spoke = d.Host.Now()
		d.Host.Reply(g.conn, frame)
	}
	g.withheld = nil
}

// punctual returns the lanes that have opened, and whose last call a join has made.
func (d *Door) punctual(a *Arrival) (lanes federation.Lanes) {
	for lane := range a.Lanes.All() {
		if d.opens(lane) <= d.Clock().UnixMilli() && d.askedFor(a, lane) <= d.lastCall(lane) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// askedFor returns when a voter first asked for a lane, in Unix milliseconds. A ticket from before its opening does not count.
func (d *Door) askedFor(a *Arrival, lane int) int64 {
	if a.Ticket.Asked < d.opens(lane) {
		return a.Began
	}
	return a.Ticket.Asked
}
