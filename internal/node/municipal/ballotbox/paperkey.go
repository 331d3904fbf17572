package ballotbox

import (
	"referendum/federation"
	"referendum/record"
)

// A paper key is registered in every question, but its resident may have had the ballots of only some, or may have
// moved since. So officials can hand out the rest, and can record the move, once each. Neither changes a right
// at this office, so these orders stand in no lane's record. The log only makes sure that no second desk does the same.

func isForPaperKey(order *record.Order) bool {
	return order.Cancel != nil && federation.IsPaperKey(order.Cancel.Credential) && (order.Cancel.Cause == record.Paper || order.Cancel.Cause == record.Moved)
}

// lanesOfPaperKey returns those whose ballots such an order hands out.
func (b *Box) lanesOfPaperKey(order *record.Order) (federation.Lanes, error) {
	voter, onRoll := b.roll.Index(order.Cancel.Credential)
	if !onRoll || !b.roll.OnPaper(voter) {
		return 0, refuse("the credential is not on the roll")
	}
	switch meant, open, isMove := order.Dispatch.Open, b.PaperOpen()&b.own().LanesAt(voter), order.Cancel.Cause == record.Moved; {
	case b.PaperOpen() == 0:
		return 0, refuse("every referendum has closed")
	case isMove && b.Departure(voter) != nil:
		return 0, refuse("the resident has moved already")
	case isMove:
		return 0, nil
	case meant == 0 || b.amendments.served[voter]:
		return 0, refuse("the resident votes on paper, and has been given the ballots")
	case meant&^open != 0:
		return 0, b.otherLanes(meant, open)
	default:
		return meant, nil
	}
}

func (b *Box) applyToPaperKey(order *record.Order) {
	o, voter := &b.amendments, b.placeOf(order.Cancel.Credential)
	if b.Departure(voter) == nil {
		o.cancelled[voter] = order
	}
	o.served[voter] = o.served[voter] || order.Cancel.Cause == record.Paper
	o.final = append(o.final, order)
}
