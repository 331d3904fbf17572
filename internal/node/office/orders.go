package office

import (
	"referendum/api"
	"referendum/record"
	"referendum/sig"
)

// Order implements public.Source. Its sender asks every replica until the order is
// carried out, so a follower has nothing to do, and a lost proposal is made again.
func (n *Node) Order(order *record.Order) (done bool, _ error) {
	box, err := n.ballotBox()
	if err != nil {
		return false, err
	}
	if box.CarriedOut(order) {
		return true, nil
	}
	if err := box.CheckOrder(order); err != nil {
		return false, err
	}
	entry, err := box.EntryFor(order, n.clock())
	if err != nil {
		return false, err
	}
	if entry != nil && n.municipal.leading != nil && n.replica.Propose(entry) != nil {
		return false, api.ErrNotReady
	}
	return false, nil
}

// Cancellation implements public.Source.
func (n *Node) Cancellation(credential sig.PublicKey) (*record.Order, error) {
	box, err := n.ballotBox()
	if err != nil {
		return nil, err
	}
	if voter, onRoll := n.municipal.roll.Index(credential); onRoll && box.Cancellation(voter) != nil {
		return new(*box.Cancellation(voter)), nil // a copy, since an extension can add to its lanes
	}
	return nil, api.ErrNotFound
}
