package door

import (
	"bytes"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
	"referendum/protocol"
)

// A Book keeps joins until the log has them. Package guestbook has the real ones.
type Book interface {
	// Enter calls kept once a majority of the office's replicas has the join on its disks, which may be never.
	// It returns how long the join will first wait for others.
	Enter(w ballotbox.Waiter, kept func()) (wait time.Duration)
	// Hurry ends that wait.
	Hurry()
}

// giveTicket answers a genuine join. A punctual voter gets her ticket only once the book has kept her join, so that no
// close can forget her, whatever becomes of this door. Until then the door only repeats the ticket that she has brought, or an empty one.
//
// The leader gets the join meanwhile, and its answers wait behind the ticket. The first of them hurries the book. They wait
// no longer than timing.Slack, since a slow disk or link must not have her taken for a slow voter.
func (d *Door) giveTicket(g *guest, a *Arrival) {
	lanes, ticket, joins := d.punctual(a), a.Ticket.Frame(), g.joins
	d.sendWithheld(g)
	if lanes == 0 || d.Book == nil {
		g.ticket = ticket
		d.reply(g, ticket)
		return
	}
	g.ticket, g.spoke = a.shown.Frame(), d.Host.Now()
	g.withheld = [][]byte{g.ticket}
	wait := d.Book.Enter(ballotbox.Waiter{Lanes: lanes, Request: a.Request(d.Signer.Manifest())}, func() {
		if g.gone || g.joins != joins {
			return
		}
		if g.withheld != nil {
			g.withheld[0] = ticket
		} else if !bytes.Equal(ticket, g.ticket) {
			g.withheld = [][]byte{ticket}
		}
		g.ticket = ticket
		d.sendWithheld(g)
	})
	if d.withholdFor(g, wait); d.nearsLastCall(lanes) {
		d.hurryTicket(g) // a close must not find a join still waiting
	}
}

// withholdFor gives up on a prompt ticket timing.Slack after a join has left for the books.
func (d *Door) withholdFor(g *guest, wait time.Duration) {
	g.stopWithholding()
	g.enteredAt, g.stopWithholding = d.Host.Now()+wait, d.Host.After(wait+timing.Slack, func() { d.sendWithheld(g) })
}

// hurryTicket has a guest's join wait for no others, since something now waits for it.
func (d *Door) hurryTicket(g *guest) {
	if d.Host.Now() < g.enteredAt {
		d.withholdFor(g, 0)
		d.Book.Hurry()
	}
}

func (d *Door) nearsLastCall(lanes federation.Lanes) bool {
	for lane := range lanes.All() {
		if d.Clock().Add(timing.BriskBeat).UnixMilli() >= d.lastCall(lane) {
			return true
		}
	}
	return false
}

func (d *Door) sendWithheld(g *guest) {
	g.stopWithholding()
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

// askedFor returns when a voter first asked for a lane, in Unix milliseconds. That is by this visit, by
// earlier ones that her device has carried on, or by a ticket. Whatever else she asks for has no part in it.
func (d *Door) askedFor(a *Arrival, lane int) int64 {
	asked := a.Began - a.EarlierIn(lane).Milliseconds()
	if d.counts(a.shown, lane) {
		asked = min(asked, a.shown.Asked)
	}
	return asked
}

// counts reports whether a ticket dates its voter in a lane. One from before the opening does not.
func (d *Door) counts(t protocol.Ticket, lane int) bool {
	return t.Lanes.Has(lane) && t.Asked >= d.opens(lane)
}
