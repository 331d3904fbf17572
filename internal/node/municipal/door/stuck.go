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

// isStuck reports whether that join is overdue. If the door has had trouble since it asked, the join may be lying unread.
func (d *Door) isStuck(g *guest, now time.Duration) bool {
	return g.expect == protocol.KindJoin && now >= g.rejoinBy && d.trouble.Ended <= g.asked
}
