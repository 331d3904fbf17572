package door

import (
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
}

// doubtful reports whether a connection's first join may only seem to have missed a last call.
// It was written before its dial, and does not tell of the time that it then spent in
// retransmissions or in a kernel's queue.
func (d *Door) doubtful(g *guest, a *Arrival) bool {
	for lane := range a.Lanes.All() {
		if by := time.UnixMilli(a.Ticket.Asked).Sub(d.Closes(lane)) + d.Signer.Manifest().Mixing.LastCall; by > 0 && by < timing.DialLimit {
			return g.joins == 0
		}
	}
	return false
}
