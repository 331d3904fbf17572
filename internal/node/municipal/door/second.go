package door

import (
	"bytes"

	"referendum/federation"
	"referendum/protocol"
	"referendum/shuffle"
)

// A leader can tell a voter that its run was void, and have it counted. So a voter who has
// answered a run believes that its ballot will never count only if a second replica signs
// the refusal. A door does that if its own log says so for good, or for as long as the refusal claims.

// A Log is what the door's own replica has applied.
type Log interface {
	// Barred returns the lanes in which a voter has no token, and never will.
	Barred(voter int) federation.Lanes
	// Suspended returns those in which it is cancelled until officials undo that.
	Suspended(voter int) federation.Lanes
	Closed() federation.Lanes
	Cheated(voter int) bool
	SpentIn(voter, lane int) (shuffle.RunID, bool)
}

// seconded returns a frame of the leader's as the door passes it on.
func (d *Door) seconded(g *guest, frame []byte) []byte {
	if d.Log == nil || !g.unsure {
		return frame
	}
	switch kind, body := protocol.Split(frame); kind {
	case protocol.KindReceipts:
		for lane := range d.office().Lanes().All() {
			if run, spent := d.Log.SpentIn(g.voter, lane); spent && bytes.HasPrefix(body, run[:]) {
				g.told |= federation.Lane(lane)
			}
		}
	case protocol.KindRefusal:
		return protocol.Second(d.Signer, frame, func(r protocol.Refusal) bool { return d.bearsOut(g, r) })
	}
	return frame
}

// bearsOut reports whether a guest's answers can give it nothing that it has not been shown.
func (d *Door) bearsOut(g *guest, r protocol.Refusal) bool {
	switch {
	case r.Subject != d.Roll.Key(g.voter):
		return false
	case len(r.Referenda) == 0:
		return d.Log.Cheated(g.voter)
	case r.Undoable:
		return d.office().LanesOf(r.Referenda...)&^d.Log.Suspended(g.voter) == 0
	}
	return d.office().LanesOf(r.Referenda...)&^(d.Log.Barred(g.voter)|g.told) == 0
}
