package ballotbox

import (
	"cmp"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// This file says what the orders have left each place on the roll.
//
// A withdrawal cancels, from its place in the log on, every credential that is still good. So the rules
// that keep a cancelled credential out of every later run and pool end the vote, and what was saved stays saved.

// EntitledIn returns the lanes in which a place on the roll has the right to vote online, used or not.
// An order changes that only in the lanes whose sealed logs have it, so it agrees with an audit of each.
func (b *Box) EntitledIn(voter int) federation.Lanes {
	return b.lanesWhere(voter, (*record.Entitlements).EntitledOnline) &^ b.WithdrawnIn()
}

// CancelledIn returns the lanes in which an order has taken a place's right to vote online.
func (b *Box) CancelledIn(voter int) federation.Lanes {
	return b.lanesWhere(voter, (*record.Entitlements).CancelledOnline) | b.lanesWhere(voter, (*record.Entitlements).EntitledOnline)&b.WithdrawnIn()
}

// Replaces returns the credential of the lost letter for which a place of the reserve was issued, or zero.
func (b *Box) Replaces(voter int) sig.PublicKey {
	if order := b.orders.issued[voter]; order != nil && order.Cancel != nil {
		return order.Cancel.Credential
	}
	return sig.PublicKey{}
}

// Suspended returns the part of CancelledIn that officials can undo. A run or a lodgement that is
// on its way into the log would count behind a reinstatement.
func (b *Box) Suspended(voter int) federation.Lanes {
	if order := b.orders.cancelled[voter]; order != nil && order.Cancel.Cause.CanBeUndone() && !b.withdrawn() {
		return b.CancelledIn(voter) & order.Dispatch.Open &^ b.closed
	}
	return 0
}

func (b *Box) lanesWhere(voter int, holds func(*record.Entitlements, int) bool) (lanes federation.Lanes) {
	for lane := range b.orders.lanes {
		if holds(b.orders.lanes[lane].Entitlements, voter) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// HandedOut reports whether a place is somebody's: it is not of the reserve, or an order has issued it.
func (b *Box) HandedOut(voter int) bool {
	return !b.own().IsSpare(voter) || b.orders.issued[voter] != nil
}

// Electorate returns the number of places that are entitled in a lane.
func (b *Box) Electorate(lane int) int { return b.orders.lanes[lane].Electorate() }

// Cancellation returns the officials' order that has cancelled a place and is not undone, or nil.
func (b *Box) Cancellation(voter int) *record.Order {
	return cmp.Or(b.orders.barred[voter].order, b.orders.cancelled[voter])
}

// Reinstated returns how often a place's cancellation has been undone.
func (b *Box) Reinstated(voter int) (times int) {
	for _, l := range b.orders.lanes {
		times = max(times, l.Reinstated(voter))
	}
	return max(times, b.orders.barred[voter].lifted)
}

// Replacements returns the proof for each of some credentials that an order has issued.
func (a *orders) Replacements(credentials []sig.PublicKey) map[sig.PublicKey]federation.Replacement {
	if len(a.issued) == 0 {
		return nil
	}
	proofs := map[sig.PublicKey]federation.Replacement{}
	for _, credential := range credentials {
		if place, found := a.roll.Index(credential); found && a.issued[place] != nil {
			proofs[credential] = a.issued[place].Replacement()
		}
	}
	return proofs
}

// Departure returns what the office can sign of a place that was cancelled for a move, or nil. It never changes.
func (b *Box) Departure(voter int) *record.Departure {
	order := b.orders.cancelled[voter]
	if order == nil || order.Cancel.Cause != record.Moved {
		return nil
	}
	unreached := b.own().QuestionLanes() & b.own().LanesAt(voter) &^ order.Dispatch.Open
	used := slices.Concat(b.own().ReferendaOf(unreached), b.usedElsewhere(voter))
	for _, id := range strings.Fields(order.Cancel.Used) {
		referendum, _ := b.manifest.ReferendumIndex(id) // the order has been opened
		used = append(used, referendum)
	}
	slices.Sort(used)
	return &record.Departure{From: b.office, To: order.Cancel.To, Credential: order.Cancel.Credential, Used: slices.Compact(used)}
}

// NotAsked returns the lanes of the questions that are not put to a place's class and town, or that its resident has used at another office.
func (b *Box) NotAsked(voter int) federation.Lanes {
	return b.own().QuestionLanes() &^ (b.own().LanesAt(voter) &^ b.own().LanesOf(b.usedElsewhere(voter)...))
}

// usedElsewhere follows lost letters back to the departure by which a resident came, if any. Without it one could
// vote on a province's question, move out of the province and back into it, and vote again.
func (b *Box) usedElsewhere(voter int) (referenda []int) {
	order := b.orders.issued[voter]
	for order != nil && order.Cancel != nil {
		order = b.orders.issued[b.placeOf(order.Cancel.Credential)]
	}
	if order == nil || order.Admit.Departure == nil {
		return nil
	}
	return order.Admit.Departure.Used
}

// FinalOrders returns all that changed a right to vote and then the withdrawal, or nil before that. The list never changes.
func (b *Box) FinalOrders() []*record.Order {
	if !b.withdrawn() {
		return nil
	}
	return b.orders.final
}

// Withdrawal returns the order that has withdrawn the vote, or nil.
func (b *Box) Withdrawal() *record.Order { return b.orders.withdrawal }

func (b *Box) withdrawn() bool { return b.orders.withdrawal != nil }

// WithdrawnIn returns the lanes that were open when the vote was withdrawn.
func (b *Box) WithdrawnIn() federation.Lanes {
	if !b.withdrawn() {
		return 0
	}
	return b.orders.withdrawal.Dispatch.Open
}
