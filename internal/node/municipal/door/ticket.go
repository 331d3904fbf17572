package door

import (
	"crypto/hmac"
	"crypto/sha256"
	"time"

	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/sig"
)

// date works out since when a voter has been asking. It leaves the ticket in the
// arrival, and as Waited what the leader may count toward the voter's patience.
//
// Only the voter knows how long it spent on replicas that did not answer, so its
// word is taken, for as far back as last call lies before the close. A liar
// therefore gains a ticket only while voting is open anyway.
func (d *Door) date(a *Arrival, first bool) {
	now := d.Clock()
	if now.Year() < 1970 {
		now = d.Host.Wall()
	}
	onTheWay := a.RoundTrip / 2
	if first {
		onTheWay += 2 * a.RoundTrip // the handshakes of TCP and TLS
	}
	claimed := a.Waited + onTheWay
	asked := now.Add(-min(claimed+a.Work, d.Signer.Manifest().Mixing.LastCall))

	shown, proven := a.Ticket, time.Duration(0)
	a.Ticket = protocol.Ticket{Lanes: a.Lanes, Asked: asked.UnixMilli()}
	if stamp := d.stamp(a.Credential, shown); hmac.Equal(shown.Stamp[:], stamp[:]) && a.Lanes&^shown.Lanes == 0 {
		// It keeps all its lanes, since the voter may ask for them again.
		a.Ticket.Lanes, a.Ticket.Asked = shown.Lanes, min(shown.Asked, a.Ticket.Asked)
		proven = now.Sub(time.UnixMilli(shown.Asked))
	}
	a.Ticket.Stamp = d.stamp(a.Credential, a.Ticket)
	// A voter who could claim any wait could make every batch a short one.
	a.Waited = min(claimed, max(proven, timing.Grace))
}

func (d *Door) stamp(credential sig.PublicKey, t protocol.Ticket) [16]byte {
	t.Stamp = [16]byte{}
	key := sig.Hash(d.Signer.Manifest().Hash, "ticket key", d.Secret[:])
	mac := hmac.New(sha256.New, key[:])
	mac.Write(t.Append(credential[:]))
	return [16]byte(mac.Sum(nil))
}
