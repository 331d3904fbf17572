package door

import (
	"slices"
	"time"

	"referendum/internal/timing"
	"referendum/protocol"
)

// usualOutcome is how soon after sending its ballots a voter hears of them. One who stays longer is held, or in line again.
const usualOutcome = 1500 * time.Millisecond

// HasBallotsInHand reports whether a voter here has been asked for its ballots, or has just sent them and is still connected.
func (d *Door) HasBallotsInHand() bool {
	return slices.ContainsFunc(d.guests, func(g *guest) bool {
		isAsked := g.expect == protocol.KindAnswer || g.expect == protocol.KindLodgements
		return !g.gone && (isAsked || d.Host.Now() < g.outcomeBy)
	})
}

// Leave sends all voters to other doors, just before the process ends. The leader is not told that
// they have left. It learns from the link that their door has, and so holds nothing against them.
func (d *Door) Leave() {
	frame := d.signed(protocol.Refusal{Code: protocol.Unavailable, RetryAfter: timing.RetryAfter})
	for _, g := range d.guests {
		if !g.gone {
			d.hangUp(g, frame)
		}
	}
}
