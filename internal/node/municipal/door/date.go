package door

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
)

// knowsTime reports whether the office's time has been agreed. This machine's own clock dates nobody.
func (d *Door) knowsTime() bool { return d.Clock().Year() >= 1970 }

// date works out since when a voter has been asking, at the earliest. Only the voter knows how long it
// spent on doors that did not answer, so its word is taken. The leader decides how far that gets it.
// It reports false if the voter must join once more to be dated.
func (d *Door) date(g *guest, a *Arrival) bool {
	d.Look()
	now := d.Clock()
	if g.joins == 0 {
		a.Waited += g.held
	}
	way, began := d.reckon(g, a, now)
	// Whatever has stalled, and however often, no doubt takes a voter back from the closing time to last call.
	most := max(d.Signer.Manifest().Mixing.LastCall*3/4, timing.SlowLine)
	a.Began = min(max(began.earliest, now.Add(-a.Waited-most-timing.Linger).UnixMilli()), began.latest)
	a.Doubt = time.Duration(max(a.Began-began.earliest, 0)) * time.Millisecond
	if d.trouble.Ended <= g.asked {
		way = min(way, most)
	}
	a.Waited += way

	// A ticket has one date, and counts only in the lanes that were open by then. So it cannot be moved on for the sake of one lane
	// without making its voter punctual in others. A voter who needs a later date gets a new ticket, and the books keep what the old one showed.
	a.Ticket = protocol.Ticket{Lanes: a.Lanes, Asked: a.Began}
	if isOpen := a.Lanes &^ d.unopenedAt(now.UnixMilli()); a.Lanes&^a.shown.Lanes == 0 && isOpen&d.unopenedAt(a.shown.Asked) == 0 {
		// It keeps all its lanes, since the voter may ask for them again. A long way counts
		// only in part, or each delay of a device would date its voter earlier.
		a.Ticket = protocol.Ticket{Lanes: a.shown.Lanes, Asked: min(a.shown.Asked, a.Began+max(way-timing.Resent, 0).Milliseconds())}
	}
	d.renew(a, now)
	return !d.doubtful(g, a, began)
}

// reckon returns the longest that a join can have been on its way, and when its visit began.
func (d *Door) reckon(g *guest, a *Arrival, now time.Time) (way time.Duration, began span) {
	// A join is written as soon as it is asked for. No door can tell how a round trip divides between the two ways.
	way = a.RoundTrip
	var leastWay, work time.Duration
	if g.joins == 0 {
		work = a.Work // the voter read its clock before it made its offer. For a later join the round trip includes that
	}
	if g.joins == 0 && !g.briefed {
		// It was written at the dial, a round trip and a half before the connection was accepted.
		// If the door has had trouble since, that round trip is unknown.
		leastWay = a.RoundTrip
		if d.trouble.Ended <= g.accepted {
			way += a.RoundTrip * 3 / 2
		}
	}
	byItsWord := now.Add(-a.Waited)
	return way, span{byItsWord.Add(-way - work - timing.Linger).UnixMilli(), byItsWord.Add(-leastWay).UnixMilli()}
}

// renew moves the ticket of a visit that has lasted through a lane's opening up to that opening, since it counts in no
// lane that opened after it. It is never moved past a last call that it has made.
func (d *Door) renew(a *Arrival, now time.Time) {
	for lane := range a.Lanes.All() {
		opens := d.opens(lane)
		if opens <= a.Ticket.Asked || opens > now.UnixMilli() || a.Began > d.lastCall(lane) {
			continue
		}
		wouldMiss := func(other int) bool { return a.Ticket.Asked <= d.lastCall(other) && d.lastCall(other) < opens }
		if !slices.ContainsFunc(slices.Collect(a.Lanes.All()), wouldMiss) {
			a.Ticket.Asked = opens
		}
	}
}

func (d *Door) unopenedAt(unixMilli int64) federation.Lanes {
	return d.Signer.Manifest().UnopenedAt(d.Signer.ID().Office, time.UnixMilli(unixMilli))
}

// opens and lastCall return a lane's times as a ticket has them, in Unix milliseconds.
func (d *Door) opens(lane int) int64 {
	return d.Signer.Manifest().Referenda[d.office().Referenda[lane]].Opens.UnixMilli()
}

func (d *Door) lastCall(lane int) int64 {
	return d.Signer.Manifest().Mixing.LastCallBefore(d.Closes(lane)).UnixMilli()
}

// A span is the times between which a visit began, in Unix milliseconds.
type span struct{ earliest, latest int64 }

// mostRedatings is how often a door asks one guest for another join to date it by.
const mostRedatings = 4

// doubtful reports whether a join leaves open on which side of a last call its voter began, and another may show it.
func (d *Door) doubtful(g *guest, a *Arrival, began span) bool {
	for lane := range a.Lanes.All() {
		if g.joins == 0 && d.seemsJustLate(a, lane) {
			return true
		}
		lastCall := d.lastCall(lane)
		hasTicket := d.counts(a.shown, lane) && a.shown.Asked <= lastCall
		isOpen := !hasTicket && began.earliest <= lastCall && lastCall < began.latest
		if isOpen && g.redatings < mostRedatings && d.mayHaveStalled(g, a, began, lane) {
			return true
		}
	}
	return false
}

// mayHaveStalled reports whether the doubt of a join may be a stall of either end, which the next will not have.
// One join cannot tell that from a slow line, whose voter gets the benefit of the doubt. But a line is as slow each time.
func (d *Door) mayHaveStalled(g *guest, a *Arrival, began span, lane int) bool {
	switch {
	case a.RoundTrip > timing.DialWait || a.Began > d.lastCall(lane):
		return true // no line gets so much benefit
	case began.latest-began.earliest <= timing.Slow.Milliseconds():
		return false
	case d.Log != nil && d.Log.Closed().Has(lane):
		return true // only a notice is at stake, so there is time
	}
	isSlowLine := g.joins > 0 && (a.RoundTrip-g.roundTrip).Abs() <= timing.Resent
	return !isSlowLine
}

// redate asks a guest for another join to date it by. Where that takes a while it must not cost the vote, so the leader is told.
func (d *Door) redate(g *guest, a *Arrival) {
	g.expect = 0
	g.redatings++
	d.restart(g, nil)
	if a.RoundTrip > timing.Resent && a.Signed(d.Signer) {
		g.voter, g.dating = a.Voter, a.Encode()
		d.tellDating(g)
	}
}

// tellDating tells the leader that such a guest is still there. It is repeated at each tick.
func (d *Door) tellDating(g *guest) {
	if g.dating != nil && d.leader != replica.NoLeader {
		d.Outbox.Add(d.leader, Note{Kind: Dating, Body: g.dating})
	}
}

// seemsJustLate reports whether a connection's first join may only seem to have missed a lane's last call. It was
// written before its dial, and does not tell of the time that it then spent in retransmissions or in a kernel's queue.
func (d *Door) seemsJustLate(a *Arrival, lane int) bool {
	by := time.UnixMilli(d.askedFor(a, lane)).Sub(time.UnixMilli(d.lastCall(lane)))
	return by > 0 && by < timing.DialLimit
}
