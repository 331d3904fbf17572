package ballotbox

import (
	"slices"

	"referendum/record"
)

// Withdrew returns the names of the held ballots that a place has lost by cancellations which
// can be undone. Its reinstatement lists them; see [record.Withdrew].
func (b *Box) Withdrew(voter int) []string { return slices.Clip(b.orders.withdrew[voter]) }

// noteWithdrawn comes before an order takes what a voter holds out of a lane's pool.
func (b *Box) noteWithdrawn(order *record.Order, voter, lane int) {
	if order.Cancel == nil || !order.Cancel.Cause.CanBeUndone() {
		return
	}
	for _, g := range b.pools[lane].held() {
		if g.voter == voter {
			b.orders.withdrew[voter] = append(b.orders.withdrew[voter], record.NameOf(g.member(b.roll).Stub))
		}
	}
}

// omitsWithdrawn reports whether a reinstatement lacks a ballot that was withdrawn. If the
// office carried that out, the ballot's receipt would pass for proof that it had dropped it.
func (b *Box) omitsWithdrawn(r *record.Reinstatement) bool {
	voter, onRoll := b.roll.Index(r.Credential)
	return onRoll && slices.ContainsFunc(b.Withdrew(voter), func(name string) bool { return !r.Explains(name) })
}
