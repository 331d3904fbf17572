package door

import (
	"math"
	"slices"
	"time"

	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/sig"
	"referendum/wire"
)

// This file keeps the promise on which a close relies: within timing.Unheard of a join, the leader
// has it or the voter has been sent to another door. A link may pass some notes and not others,
// or break again and again, so hearing from the leader is not enough.

const never = time.Duration(math.MaxInt64)

// A probe is what a door knows of its link to the leader.
type probe struct {
	probed  time.Duration
	ledTerm uint64 // the last in which it had a leader
}

// sendProbe asks for an echo, if some join has had no answer for a while.
func (d *Door) sendProbe() {
	now := d.Host.Now()
	if now-d.probed >= timing.Tick && slices.ContainsFunc(d.guests, func(g *guest) bool { return !g.gone && now-g.unanswered >= timing.Resent }) {
		d.probed = now
		d.tell(letter{Note: Note{Kind: Probe, Body: wire.AppendU64(nil, uint64(d.lastStay))}})
	}
}

func (d *Door) hearEcho(body []byte) {
	last := Stay(wire.NewReader(body).U64())
	for _, g := range d.guests {
		if g.stay != 0 && g.stay <= last {
			g.unanswered = never
		}
	}
}

// rejoinAll has the voters join the leader that the door has just gained. If that is the
// same as before, the link had broken, and those to whom that happens twice try another door.
func (d *Door) rejoinAll() {
	sameLeader := d.ledTerm == d.term
	d.ledTerm = d.term
	for _, g := range d.guests {
		if !sameLeader {
			g.unanswered = never
		}
		switch {
		case d.byStay[g.stay] != g:
		case sameLeader && g.cutIn == d.term:
			d.refuse(g, protocol.Unavailable, sig.PublicKey{})
		default:
			if sameLeader {
				g.cutIn = d.term
			}
			d.restart(g, nil)
		}
	}
}
