package door

import (
	"slices"

	"referendum/protocol"
)

// HasBallotsInHand reports whether a voter here has been asked for its ballots, or has sent them and is still connected.
func (d *Door) HasBallotsInHand() bool {
	return slices.ContainsFunc(d.guests, func(g *guest) bool {
		isAsked := g.expect == protocol.KindAnswer || g.expect == protocol.KindLodgements
		return !g.gone && (isAsked || g.unsure)
	})
}
