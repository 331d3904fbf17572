package office

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
)

// The last batch of a pool is the first large entry that most offices ever log, and large entries go to the keepers on connections
// of their own. A dial at the close would cost three round trips, and make the keepers seem so late that all of them are sent the entry.
// So replicas dial beforehand, and not all at the same moment.
const (
	// connectAhead is the least time before a close at which they do.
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
	for _, referendum := range n.questionsOfItsLogs() {
		closes := n.manifest.Referenda[referendum].Closes
		if left := closes.Sub(n.host.Wall()); left > ahead && !planned[closes.Unix()] {
			planned[closes.Unix()] = true
			n.host.After(left-ahead, n.connect)
		}
	}
}

// questionsOfItsLogs returns those of this office and of the offices that it keeps, with repeats.
func (n *Node) questionsOfItsLogs() (questions []int) {
	for i := range n.manifest.Offices {
		if office := &n.manifest.Offices[i]; i == n.id.Office || slices.Contains(office.Keepers, n.id.Office) {
			questions = append(questions, office.Questions()...)
		}
	}
	return questions
}

// connect opens each connection that a large entry may take, by sending an empty message on it. A leader dials all its keepers,
// since the load of a close changes which are the quickest. Followers dial each other, since a keeper passes such entries on.
func (n *Node) connect() {
	status := n.replica.Status()
	if status.Leading {
		for _, keeper := range n.manifest.KeeperReplicas(n.id.Office) {
			n.host.Send(keeper, host.KindCopy, nil)
		}
		return
	}
	for peer := range n.id.Replica {
		if peer != status.Leader {
			n.host.Send(federation.ReplicaID{Office: n.id.Office, Replica: peer}, host.KindCopy, nil)
		}
	}
}
