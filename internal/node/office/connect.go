package office

import "time"

// The last batch of a pool is the first large entry that most offices ever log, and large entries go to the keepers on connections
// of their own. A dial at the close would cost three round trips, and make the keepers seem so late that all of them are sent the entry.
// So leaders dial beforehand, and not all at the same moment.
const (
	// connectAhead is the least time before a close at which a leader dials.
	connectAhead = 2 * time.Second
	// Offices take connectTurns turns, connectGap apart.
	connectTurns, connectGap = 64, 40 * time.Millisecond
)

// planConnections trusts the local clock and the planned hours, since an error costs only the handshakes.
func (n *Node) planConnections() {
	if !n.manifest.HasPools() {
		return
	}
	ahead, planned := connectAhead+time.Duration(n.id.Office%connectTurns)*connectGap, map[int64]bool{}
	for _, referendum := range n.office().Questions() {
		closes := n.manifest.Referenda[referendum].Closes
		if left := closes.Sub(n.host.Wall()); left > ahead && !planned[closes.Unix()] {
			planned[closes.Unix()] = true
			n.host.After(left-ahead, n.replica.ExpectLargeEntries)
		}
	}
}
