package office

import (
	"time"

	"referendum/internal/node/extension"
	"referendum/internal/node/replica"
)

// admitted is [Node.cleared], but lets nothing take effect that a replaced official has signed, or that lacks its stamp or its seconds.
func (n *Node) admitted(e replica.Entry) (_ replica.Entry, allowed bool) {
	e, allowed = n.cleared(e)
	if !allowed {
		return e, false
	}
	if n.parent != nil {
		d := n.parent.DeclarationIn(e.Data)
		return e, d == nil || n.mayLog(&d.Document)
	}
	if n.municipal.box.LacksSeconds(e.Data) {
		return e, false
	}
	order := n.municipal.box.OrderIn(e)
	return e, order == nil || n.mayLog(&order.Document)
}

// cleared returns an entry of the main machine without its clearance, and reports whether it may take effect.
// A clearance goes only with an extension or a failure, since it would hide any other entry from the check of its time.
func (n *Node) cleared(e replica.Entry) (_ replica.Entry, allowed bool) {
	if !extension.HasClearance(e.Data) {
		// A failure without one was stored only after [Node.failureDue].
		return e, n.parent != nil || !n.manifest.TakesVoters() || n.municipal.box.ExtensionIn(e) == nil
	}
	clearance, data, err := extension.Detach(e.Data)
	if err != nil {
		return e, false
	}
	e.Data, e.Finding = data, nil
	if n.parent != nil {
		d := n.parent.DeclarationIn(data)
		return e, d != nil && clearance.AllowsFailure(n.manifest, d)
	}
	extended := n.municipal.box.ExtensionIn(e)
	return e, extended != nil && clearance.AllowsExtension(n.manifest, n.id.Office, extended)
}

// failureDue returns the time before which no replica of a parent may store an entry.
func (n *Node) failureDue(entry []byte) time.Time {
	if d := n.parent.DeclarationIn(entry); d != nil {
		return extension.NeedsClearanceUntil(n.manifest, d)
	}
	return time.Time{}
}
