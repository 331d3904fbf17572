package office

import (
	"crypto/sha256"
	"maps"
	"time"

	"referendum/internal/node/replica"
	"referendum/record"
)

// An errand is something that only the leader can propose, and that its sender repeats to every replica until the log has it.
// The sender may have no route to the leader. So a follower that has checked an errand, and still gets it a second later, passes it on.
//
// The leader checks it as if it had come directly, so a follower's word counts for nothing. Nobody keeps a copy,
// so nothing is carried out after its sender has given up.

// A message of host.KindErrand is one of these, and then the errand as its sender encoded it.
const (
	errandOrder byte = iota + 1
	errandFiling
	errandSuccession
	errandBoard
	errandDelivery
	errandWithdrawal
	errandLeaveOut // these two are described in leave_out.go
	errandVerdict
)

const (
	// errandPatience is how long the leader gets before an errand is passed on, and again between two copies.
	errandPatience = time.Second
	// errandMemory outlasts every sender's pause.
	errandMemory = 10 * time.Second
)

// errands has the time at which each that is not done came first, or was last passed on.
type errands struct {
	since   map[[sha256.Size]byte]time.Duration
	sweptAt time.Duration
}

// isDue notes that an errand has come, and reports whether to pass it on.
func (e *errands) isDue(errand []byte, now time.Duration) bool {
	if e.since == nil {
		e.since = map[[sha256.Size]byte]time.Duration{}
	}
	if now >= e.sweptAt+errandMemory {
		maps.DeleteFunc(e.since, func(_ [sha256.Size]byte, at time.Duration) bool { return now >= at+errandMemory })
		e.sweptAt = now
	}
	key := sha256.Sum256(errand)
	at, isRepeat := e.since[key]
	if isRepeat && now < at+errandPatience {
		return false
	}
	e.since[key] = now
	return isRepeat
}

// isOverdue is isDue at a follower. A sender asks all replicas, and stops once a majority has confirmed. So only
// one that goes on may need this replica, and only that is worth a change of leader.
func (n *Node) isOverdue(errand []byte) bool {
	isOverdue := n.replica.Status().Leader != n.id.Replica && n.errands.isDue(errand, n.host.Now())
	if isOverdue {
		n.replica.Wanted()
	}
	return isOverdue
}

// passOn takes an errand that this replica has found neither done nor wrong.
func (n *Node) passOn(kind byte, body []byte) {
	if errand, leader := append([]byte{kind}, body...), n.replica.Status().Leader; n.isOverdue(errand) && leader != replica.NoLeader {
		n.tellColleague(leader, errand)
	}
}

// passOnUnless is passOn for a request of the public API, and returns that request's answer as it is.
func (n *Node) passOnUnless(done bool, err error, kind byte, encode func() []byte) (bool, error) {
	if !done && err == nil {
		n.passOn(kind, encode())
	} else if !done { // it may refuse only because it is behind
		n.isOverdue(append([]byte{kind}, encode()...))
	}
	return done, err
}

func (n *Node) takeErrand(from int, errand []byte) {
	if len(errand) == 0 {
		return
	}
	switch kind, body := errand[0], errand[1:]; {
	case kind == errandLeaveOut:
		n.takePassedOrder(from, body)
	case kind == errandVerdict:
		n.takeVerdict(from, body)
	case n.replica.Status().Leading:
		n.runErrand(kind, body)
	}
}

// runErrand answers nobody. The sender learns from the followers when the log has it.
func (n *Node) runErrand(kind byte, body []byte) {
	switch kind {
	case errandOrder:
		if order, err := record.OpenPosted(n.manifest, body); err == nil {
			_, _ = n.Order(order)
		}
	case errandFiling:
		if f, err := record.OpenFiling(n.manifest, body); err == nil {
			_, _ = n.File(f)
		}
	case errandSuccession:
		if next, err := n.manifest.OpenBoard(body); err == nil {
			_, _ = n.Succeed(next)
		}
	case errandBoard:
		if board, err := n.manifest.ParseLoggedBoard(body, nil); err == nil {
			_, _ = n.LearnBoard(board)
		}
	case errandDelivery:
		n.returns.Offer(body)
	case errandWithdrawal:
		n.withdrawn.Offer(body)
	}
}
