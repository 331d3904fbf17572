package ballotbox

import (
	"referendum/federation"
	"referendum/record"
)

// A withdrawal cancels, from its place in the log on, every credential that is still good. So the rules
// that keep a cancelled credential out of every later run and pool end the vote, and what was saved stays saved.

// Entitled reports whether a place on the roll may vote: the vote is not withdrawn, and the credential
// is not cancelled, nor one of the reserve that was never issued.
func (b *Box) Entitled(voter int) bool { return !b.withdrawn() && b.amendments.Entitled(voter) }

// Cancellation returns the order that took a place's right to vote, or nil. It is a cancellation or the withdrawal.
func (b *Box) Cancellation(voter int) *record.Order {
	if b.amendments.Entitled(voter) {
		return b.amendments.Withdrawal()
	}
	return b.amendments.Cancellation(voter)
}

// FinalOrders returns all cancellations and then the withdrawal, or nil before that.
func (b *Box) FinalOrders() []*record.Order { return b.amendments.Final() }

func (b *Box) withdrawn() bool { return b.amendments.Withdrawal() != nil }

// EntitledIn returns the lanes in which a place on the roll has the right to vote, used or not.
// An order changes that only in the lanes whose logs have it, so it agrees with an audit of each.
func (b *Box) EntitledIn(voter int) federation.Lanes { return b.granted(voter) &^ b.CancelledIn(voter) }

// CancelledIn returns the lanes in which a cancellation or the withdrawal has taken a place's right to vote.
func (b *Box) CancelledIn(voter int) (lanes federation.Lanes) {
	for _, order := range [...]*record.Order{b.amendments.Cancellation(voter), b.amendments.Withdrawal()} {
		if order != nil {
			lanes |= order.Dispatch.Open
		}
	}
	return lanes & b.granted(voter)
}

// granted returns the lanes in which a place has ever had the right to vote.
func (b *Box) granted(voter int) federation.Lanes {
	if order := b.amendments.Issue(voter); order != nil {
		return order.Dispatch.Open
	}
	if voter >= b.roll.Electorate() || b.roll.OnPaper(voter) {
		return 0
	}
	return b.own().Lanes()
}
