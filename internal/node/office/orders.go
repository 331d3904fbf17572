package office

import (
	"crypto/sha256"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/boards"
	"referendum/internal/node/extension"
	"referendum/record"
	"referendum/sig"
)

// Order implements public.Source. Its sender asks every replica until the order is
// carried out, so a lost proposal is made again.
func (n *Node) Order(order *record.Order) (done bool, _ error) {
	if order.LeaveOut != nil {
		return n.leaveOut(order)
	}
	done, err := n.order(order, order.Signers == n.id.Office || !n.pollsForSigners())
	return n.passOnUnless(done, err, errandOrder, order.Dispatched)
}

// pollsForSigners reports whether an office must ask who another's officials now are. Under an
// earlier manifest no official can be replaced, and under a later one an order carries a keeper's stamp.
func (n *Node) pollsForSigners() bool { return n.manifest.Version == federation.LodgingVersion }

// order proposes nothing unless this replica knows who the signers' officials now are.
func (n *Node) order(order *record.Order, knowsSigners bool) (done bool, _ error) {
	box, err := n.currentBox()
	if err != nil {
		return false, err
	}
	if box.CarriedOut(order) || box.ComesTooLate(order) {
		return true, nil
	}
	if err := n.checkSeated(&order.Document); err != nil {
		return false, boards.Refusal(err, record.ErrCannotAmend)
	}
	if err := box.CheckOrder(order); err != nil {
		return false, err
	}
	var clearance extension.Clearance
	if order.Extend != nil {
		if clearance, err = n.askHolders(order); clearance == nil {
			return false, err
		}
	}
	if n.municipal.leading != nil {
		stamped, ready := n.boards.Stamp(&order.Document, func() { _, _ = n.order(order, knowsSigners) })
		if !ready {
			return false, nil
		}
		order = new(*order) // the caller's copy is shared
		order.Document = stamped
	}
	now := n.clock()
	if _, sure := n.replica.Time(); !sure { // after a pause that may be slow
		return false, api.ErrNotReady
	}
	entry, err := box.EntryFor(order, now)
	if err != nil {
		return false, err
	}
	if entry == nil || n.municipal.leading == nil || n.municipal.awaitsExtension(order) {
		return false, nil
	}
	if clearance != nil {
		entry = clearance.Attach(entry)
	}
	if !knowsSigners && !n.proposer.UnderWay(string(entry)) {
		n.boards.Poll(sha256.Sum256(entry), func() { _, _ = n.order(order, true) }) // the officials learn how it went when they ask again
		return false, nil
	}
	if n.proposer.Once(entry) != nil {
		return false, api.ErrNotReady
	}
	if order.Extend != nil {
		n.municipal.extending[order.Hash()] = order
	}
	return false, nil
}

// awaitsExtension reports whether an order for paper leaves out a question whose extension is on its way into the log.
// Behind that it would be carried out although every replica refuses it, and leave the resident no vote on the question.
func (m *municipal) awaitsExtension(order *record.Order) bool {
	if order.Cancel == nil || order.Dispatch.Open == 0 {
		return false
	}
	for _, e := range m.extending {
		leftOut := m.node.office().LanesOf(e.Extend.Referendum)&^order.Dispatch.Open != 0
		if leftOut && m.box.CheckOrder(e) == nil && m.node.checkSeated(&e.Document) == nil {
			return true
		}
	}
	return false
}

// Cancellation implements public.Source.
func (n *Node) Cancellation(credential sig.PublicKey) (*record.Order, error) {
	box, voter, err := n.find(credential)
	if err != nil {
		return nil, err
	}
	if box.Cancellation(voter) == nil {
		return nil, api.ErrNotFound
	}
	return new(*box.Cancellation(voter)), nil // a copy, since an extension can add to its lanes
}

// FinalOrders implements public.Source.
func (n *Node) FinalOrders() ([]*record.Order, error) {
	n.replica.Wanted()
	box, err := n.currentBox()
	if err != nil {
		return nil, err
	}
	if box.FinalOrders() == nil {
		return nil, api.ErrNotFound
	}
	return box.FinalOrders(), nil
}
