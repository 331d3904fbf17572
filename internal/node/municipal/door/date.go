package door

import (
	"slices"
	"time"

	"referendum/internal/timing"
	"referendum/protocol"
)

// knowsTime reports whether the office's time has been agreed. This machine's own clock dates nobody.
func (d *Door) knowsTime() bool { return d.Clock().Year() >= 1970 }

// date works out since when a voter has been asking, at the earliest. Only the voter knows how long it
// spent on doors that did not answer, so its word is taken. The leader decides how far that gets it.
func (d *Door) date(g *guest, a *Arrival) {
	d.Look()
	now := d.Clock()
	if g.joins == 0 {
		a.Waited += g.held
	}
	// A join is written as soon as it is asked for. No door can tell how a round trip divides
	// between the two ways, so the voter gets the benefit of that doubt.
	way := a.RoundTrip
	if g.joins == 0 && !g.briefed && d.trouble.Ended <= g.accepted {
		// It was written at the dial, a round trip and a half before the connection was accepted.
		// If the door has had trouble since, that round trip is unknown.
		way += a.RoundTrip * 3 / 2
	}
	if d.trouble.Ended <= g.asked {
		// A device that stalls seems to have a long way. That must not take it back from the closing time to last call.
		way = min(way, max(d.Signer.Manifest().Mixing.LastCall*3/4, timing.SlowLine))
	}
	a.Waited += way
	a.Began = now.Add(-a.Waited - a.Work - timing.Linger).UnixMilli()

	shown := a.Ticket
	a.Ticket = protocol.Ticket{Lanes: a.Lanes, Asked: a.Began}
	if a.Lanes&^shown.Lanes == 0 {
		// It keeps all its lanes, since the voter may ask for them again. A long way counts
		// only in part, or each delay of a device would date its voter earlier.
		a.Ticket = protocol.Ticket{Lanes: shown.Lanes, Asked: min(shown.Asked, a.Began+max(way-timing.Resent, 0).Milliseconds())}
	}
	d.renew(a, now)
}

// renew moves a ticket up to the opening of each lane for which this visit is in time, since it counts in none
// that opened after it. It is never moved past a last call that it has made.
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

// opens and lastCall return a lane's times as a ticket has them, in Unix milliseconds.
func (d *Door) opens(lane int) int64 {
	return d.Signer.Manifest().Referenda[d.office().Referenda[lane]].Opens.UnixMilli()
}

func (d *Door) lastCall(lane int) int64 {
	return d.Closes(lane).Add(-d.Signer.Manifest().Mixing.LastCall).UnixMilli()
}

// doubtful reports whether a connection's first join may only seem to have missed a last call.
// It was written before its dial, and does not tell of the time that it then spent in
// retransmissions or in a kernel's queue.
func (d *Door) doubtful(g *guest, a *Arrival) bool {
	for lane := range a.Lanes.All() {
		asked := a.Ticket.Asked
		if asked < d.opens(lane) {
			asked = a.Began
		}
		if by := time.UnixMilli(asked).Sub(time.UnixMilli(d.lastCall(lane))); by > 0 && by < timing.DialLimit {
			return g.joins == 0
		}
	}
	return false
}
