package office

import (
	"referendum/federation"
	"referendum/internal/node/annex"
	"referendum/protocol"
	"referendum/sig"
)

// Brief returns a credential's ballots, and what its voter should know before she casts.
// The briefings of a vote under a manifest of version 5 or earlier have no room for the latter.
func (n *Node) Brief(credential sig.PublicKey) (annex.Ballots, error) {
	ballots, err := n.Ballots(credential)
	if err != nil || n.manifest.Version < federation.LineageVersion {
		return ballots, err
	}
	box, voter, err := n.find(credential)
	if err == nil {
		cancelled := box.CancelledIn(voter) | box.PaperIn(voter) // paper may be taken after the online close
		ballots.Outlook = protocol.Outlook{Withdrawn: box.WithdrawnIn(), Cancelled: cancelled &^ box.WithdrawnIn(), BelowFloor: box.BelowFloor()}
	}
	return ballots, err
}
