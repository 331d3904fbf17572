package office

import (
	"slices"

	"referendum/api"
	"referendum/internal/node/host"
	"referendum/record"
)

// takeNotice moves a connection from the door to the desk for notices.
func (n *Node) takeNotice(conn host.Conn, body []byte) {
	n.municipal.door.Disconnected(conn, host.Goodbye)
	if n.knowsNotices() {
		n.notices.Take(conn, body)
	} else {
		n.host.Hangup(conn)
	}
}

// knowsNotices reports whether the replica has caught up. A retired one has its seals, but may lack what came after them.
func (n *Node) knowsNotices() bool {
	return n.municipal.ready && n.replica.HasApplied() && !n.replica.Retired()
}

// KeptOut implements public.Source.
func (n *Node) KeptOut(referendum int) ([]record.KeptOut, error) {
	lane := slices.Index(n.office().Referenda, referendum)
	switch {
	case n.municipal == nil || lane < 0 || !n.manifest.TakesVoters():
		return nil, api.ErrNotFound
	case !n.knowsNotices():
		return nil, api.ErrNotReady
	case !n.municipal.box.Closed().Has(lane):
		return nil, api.ErrNotSealed
	}
	return n.notices.Of(lane), nil
}
