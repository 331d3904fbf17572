package office

import (
	"time"

	"referendum/internal/node/extension"
	"referendum/internal/node/replica"
	"referendum/record"
)

// Notify implements public.Source.
func (n *Node) Notify(notice record.Notice) (done bool, _ error) { return n.extensions.Notify(notice) }

// Extension implements public.Source.
func (n *Node) Extension(office, referendum int) (*record.Order, error) {
	return lasting(n, n.extensions.Of(office, referendum))
}

// ended says what in the applied state has taken another office for closed.
func (n *Node) ended(office, referendum int) string {
	switch id := n.manifest.Offices[office].ID; {
	case n.parent != nil && n.parent.Failed(office, referendum):
		return id + " was recorded as failed before, so no total counts its ballots"
	case n.holder.Recorded(office, referendum) != nil:
		return "a closing of " + id + " was recorded before, so its count may be known, and it cannot seal another"
	}
	return ""
}

// closes returns the closing time in force at this office, or the latest beneath it.
func (n *Node) closes(referendum int) time.Time {
	if order := n.extensions.Latest(referendum); order != nil {
		return order.Extend.Closes
	}
	return n.manifest.Referenda[referendum].Closes
}

// closesBeneath is closes for this office or a child.
func (n *Node) closesBeneath(office, referendum int) time.Time {
	if office == n.id.Office {
		return n.closes(referendum)
	}
	return n.extensions.Closes(office, referendum)
}

func (n *Node) hasClosed(referendum int) bool {
	return n.municipal != nil && n.municipal.box.Closed()&n.office().LanesOf(referendum) != 0
}

// isLed goes by the clocks that a leader has heard lately, since it does not step down when it is alone.
func (n *Node) isLed() bool {
	status := n.replica.Status()
	_, hearsMost := n.replica.Clock()
	return status.Ready && status.Leader != replica.NoLeader && (hearsMost || status.Leader != n.id.Replica)
}

// askHolders returns the clearance with which an extension may go into the log, or nil. If one comes later, the order is taken up again then.
func (n *Node) askHolders(order *record.Order) (extension.Clearance, error) {
	return n.extensions.Intend(order, func() { _, _ = n.Order(order) }) // the officials learn how it went when they ask again
}
