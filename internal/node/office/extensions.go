package office

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/extension"
	"referendum/internal/node/replica"
	"referendum/record"
)

// Notify implements public.Source.
func (n *Node) Notify(announcement record.Announcement) (done bool, _ error) {
	done, err := n.extensions.Notify(announcement)
	if !done {
		n.isOverdue(announcement.Append(nil))
	}
	return done, err
}

// aboutExtension takes another replica's message, which that one repeats until a majority of this office has answered from its log.
func (n *Node) aboutExtension(from federation.ReplicaID, body []byte) {
	n.isOverdue(fmt.Appendf(nil, "%v %s", from, body))
	n.extensions.Peer(from, body)
}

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

// closes returns when the online polls close at this office, or the last of those beneath it.
func (n *Node) closes(referendum int) time.Time {
	if n.municipal != nil {
		return n.municipal.box.Closes(slices.Index(n.office().Referenda, referendum))
	}
	_, extended := n.extensions.Beneath(referendum)
	return slices.MaxFunc(slices.AppendSeq([]time.Time{n.manifest.Referenda[referendum].Closes}, maps.Values(extended)), time.Time.Compare)
}

// lastPoll is closes for the polls of both kinds, online and paper.
func (n *Node) lastPoll(referendum int) time.Time {
	planned := n.manifest.Referenda[referendum].LastPoll()
	if order := n.extensions.Latest(referendum); order != nil && order.Extend.Closes.After(planned) {
		return order.Extend.Closes
	}
	return planned
}

// isOver reports whether this office is a town whose log has closed a referendum's last poll.
func (n *Node) isOver(referendum int) bool {
	return n.municipal != nil && n.municipal.box.Over()&n.office().LanesOf(referendum) != 0
}

// closePaperPolls has a town's leader log the end of the paper polls that have outlasted the online ones.
func (n *Node) closePaperPolls() {
	box := n.municipal.box
	if n.municipal.leading == nil || box.Closed() == 0 {
		return
	}
	for lane := range (box.Closed() &^ box.Over()).All() {
		if !n.clock().Before(box.PaperCloses(lane)) {
			n.endRegister()
			return
		}
	}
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
