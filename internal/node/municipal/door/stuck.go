package door

import (
	"time"

	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
)

// This file keeps a door's beats from holding a voter on a connection that works in one direction only. After a few
// lost packets TCP sends nothing for many seconds, and the voter cannot see that. Whatever frame is stuck, the
// voter is in the end told to join again. If that join is overdue too, the beats stop, and the voter dials another door.

// rejoinDue returns by when a guest who is now told to join again has done so, if at most a packet is lost.
func (d *Door) rejoinDue(g *guest) time.Duration {
	sent := d.Host.Now()
	switch g.expect {
	case protocol.KindLodgements: // the leader has waited for them as for the thinnest line
	case protocol.KindAnswer: // a run has not, and the join is behind the answer
		m := d.Signer.Manifest()
		size := shuffle.ExchangeSize(m, d.Signer.ID().Office, m.Mixing.Batch, g.lanes)
		sent = max(sent, g.invitedAt+time.Duration(size)*time.Second/timing.ThinnestLine)
	default: // it may have its ballots to make anew
		sent += timing.MostSilence
	}
	return sent + g.pace + timing.Resent
}

// isOverdue reports whether that join has not come in its time.
func (g *guest) isOverdue(now time.Duration) bool {
	return g.expect == protocol.KindJoin && g.ticket != nil && now >= g.rejoinBy
}

// takesOverdueForStuck reports whether the fault of an overdue join is likely to be its connection's. It is not
// while the door has had trouble of late, since the join may be lying unread. Nor is it if many have
// just fallen overdue together, since then they share a cause, and their dials would only add to it.
func (d *Door) takesOverdueForStuck() bool {
	const few, fewInHundred = 8, 5
	return !d.matters(d.trouble) && !d.matters(d.overload) && d.newlyOverdue <= few+len(d.guests)*fewInHundred/100
}

// endBeats sends a stuck guest one last beat. A device that was only slow reads
// that after it has sent its join, and so allows a whole silence for the answer.
func (d *Door) endBeats(g *guest) {
	if g.spoke < g.rejoinBy {
		d.reply(g, g.ticket)
	}
}
