package door

import (
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file tells the leader how a voter's connection has ended. That her packets have stopped may be the only sign of an
// outage, so it is told whatever state she was in: in a stay, between two, or after the door has hung up on her.

// partings are what a door remembers of voters who have gone.
type partings struct {
	// The places on the roll of those on whom it has hung up. Each stays for one to two of timing.DialLimit.
	seenOff, seenOffBefore map[host.Conn]int
	turnedAt               time.Duration

	untold []loss // their packets stopped while there was no leader

	stuckDial, failedDial time.Duration // the last of which a leader has been told
}

type loss struct {
	voter int
	at    time.Duration
}

// maxUntold are more than it takes to show any outage.
const maxUntold = 64

// Disconnected takes the end of a connection.
func (d *Door) Disconnected(conn host.Conn, how host.Ending) {
	g := d.byConn[conn]
	if g == nil {
		for _, some := range []map[host.Conn]int{d.seenOff, d.seenOffBefore} {
			if voter, isKnown := some[conn]; isKnown && how == host.Unreachable {
				d.tellLost(voter, true)
			}
		}
		return
	}
	switch stay := d.forget(g); {
	case stay != 0 && how == host.Goodbye:
		d.tell(letter{Note: Note{Left, []Stay{stay}, []byte(Goodbye)}})
	case stay != 0 && how == host.Unreachable && d.leader != replica.NoLeader:
		d.tell(letter{Note: Note{Left, []Stay{stay}, []byte(Stopped)}})
	case stay != 0 && how != host.Unreachable:
		d.tellLeft(stay)
	case how != host.Goodbye && g.isKnown():
		d.tellLost(g.voter, how == host.Unreachable)
	}
}

// isKnown reports whether a guest has shown which voter she is.
func (g *guest) isKnown() bool { return g.dating != nil || g.ticket != nil && !g.undated }

// seeOff remembers a guest on whom the door has hung up, until the host can have found her packets stopped.
func (d *Door) seeOff(g *guest) {
	if now := d.Host.Now(); d.seenOff == nil || now-d.turnedAt >= timing.DialLimit {
		d.seenOff, d.seenOffBefore, d.turnedAt = map[host.Conn]int{}, d.seenOff, now
	}
	if g.isKnown() {
		d.seenOff[g.conn] = g.voter
	}
}

func (d *Door) tellLost(voter int, hasStopped bool) {
	if d.leader != replica.NoLeader {
		d.tell(letter{Note: Note{Kind: Lost, Body: wire.AppendBool(wire.AppendU32(nil, voter), hasStopped)}})
	} else if hasStopped && len(d.untold) < maxUntold {
		d.untold = append(d.untold, loss{voter, d.Host.Now()})
	}
}

// tellLosses tells a new leader of those, unless a voter has come to this door since. A door that has
// had no leader for long may have been cut off itself, and its voters have then gone to the others.
func (d *Door) tellLosses() {
	for _, lost := range d.untold {
		if lost.at >= d.lastJoin && d.Host.Now()-lost.at < timing.Unheard {
			d.tellLost(lost.voter, true)
		}
	}
	d.untold = nil
}

// tellStuckDial tells of a voter whose packets have stopped before she could join, as they do on a way that loses all long ones.
func (d *Door) tellStuckDial() {
	tell := func(kind Kind, at time.Duration, told *time.Duration) {
		if at != *told && d.leader != replica.NoLeader {
			*told = at
			d.Outbox.Add(d.leader, Note{Kind: kind, Body: Trouble{at, d.Host.Now()}.Encode(d.Host.Now())})
		}
	}
	tell(Stuck, d.Host.StuckDial(), &d.stuckDial)
	tell(Failed, d.Host.FailedDial(), &d.failedDial)
}
