package ballotbox

import "referendum/record"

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
