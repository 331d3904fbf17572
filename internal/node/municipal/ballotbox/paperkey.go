package ballotbox

import (
	"fmt"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// A paper key is registered in every question, but its resident may have had the ballots of only some, or may have
// moved since. So officials can hand out the rest, and can record the move, once each. Neither changes a right
// at this office, so these orders stand in no lane's record. The log only makes sure that no second desk does the same,
// and that neither is done while the resident is cancelled as dead or for another cause.

func isForPaperKey(order *record.Order) bool {
	return (order.Reinstate != nil || order.Cancel != nil && order.Cancel.Cause != record.Lost) && federation.IsPaperKey(credentialOf(order))
}

func credentialOf(order *record.Order) sig.PublicKey {
	if order.Reinstate != nil {
		return order.Reinstate.Credential
	}
	return order.Cancel.Credential
}

// A bar is the cancellation of a paper key that can be undone.
type bar struct {
	order  *record.Order // or nil
	lifted int           // how often
}

func (s bar) check(order *record.Order) error {
	switch {
	case order.Reinstate != nil && (s.order == nil || order.Reinstate.Reinstated != s.lifted):
		return refuse("it undoes no cancellation that stands")
	case order.Reinstate != nil:
	case s.order != nil:
		return refuse(fmt.Sprintf("the resident is cancelled, with the cause %q", s.order.Cancel.Cause))
	case order.Cancel.Cause.CanBeUndone() && order.Cancel.Reinstated != s.lifted:
		return refuse("it was signed for another time")
	}
	return nil
}

// lanesOfPaperKey returns those whose ballots such an order hands out.
func (b *Box) lanesOfPaperKey(order *record.Order) (federation.Lanes, error) {
	voter, onRoll := b.roll.Index(credentialOf(order))
	if !onRoll || !b.roll.OnPaper(voter) {
		return 0, refuse("the credential is not on the roll")
	}
	if err := b.orders.barred[voter].check(order); err != nil {
		return 0, err
	}
	handsOut := order.Cancel != nil && order.Cancel.Cause == record.Paper
	isMove := order.Cancel != nil && order.Cancel.Cause == record.Moved
	switch meant, open := order.Dispatch.Open, b.PaperOpen()&b.own().LanesAt(voter); {
	case b.PaperOpen() == 0:
		return 0, refuse("every referendum has closed")
	case b.Departure(voter) != nil && (isMove || !handsOut && b.orders.served[voter]):
		return 0, refuse("the resident has moved already")
	case !handsOut:
		return 0, nil
	case meant == 0 || b.orders.served[voter]:
		return 0, refuse("the resident votes on paper, and has been given the ballots")
	case meant&^open != 0:
		return 0, b.otherLanes(meant, open)
	default:
		return meant, nil
	}
}

func (b *Box) applyToPaperKey(order *record.Order) {
	o, voter := &b.orders, b.placeOf(credentialOf(order))
	switch lifted := o.barred[voter].lifted; {
	case order.Reinstate != nil:
		o.barred[voter] = bar{nil, lifted + 1}
	case order.Cancel.Cause.CanBeUndone():
		o.barred[voter] = bar{order, lifted}
	default:
		if b.Departure(voter) == nil {
			o.cancelled[voter] = order
		}
		o.served[voter] = o.served[voter] || order.Cancel.Cause == record.Paper
	}
	o.final = append(o.final, order)
}
