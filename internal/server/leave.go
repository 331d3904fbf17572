package server

import "time"

const (
	// leaveLimit is how long a replica that is told to stop goes on for the ballots in its hands. That is enough
	// for most runs, and a leader's other voters wait meanwhile. See journal/upgrades.md.
	leaveLimit = 1500 * time.Millisecond
	leavePoll  = 20 * time.Millisecond
	// drainLimit is how long its last messages may then take. A peer that is dead holds up the next election for so long.
	drainLimit = 250 * time.Millisecond
)

// A leaver is a node that has work to finish before it stops.
type leaver interface {
	Leave() (done bool)
	SendVotersOn()
}

// leave hands the node's voters over to its peers. Its lead needs no message: they elect another as soon as its links close.
func (t *turns) leave() {
	deadline := time.Now().Add(leaveLimit)
	for !t.tryToLeave(time.Now().After(deadline)) {
		time.Sleep(leavePoll)
	}
	t.peers.Drain(drainLimit)
}

func (t *turns) tryToLeave(overdue bool) (left bool) {
	left = true
	t.take(func(n node) {
		l, isLeaver := n.(leaver)
		switch {
		case !isLeaver:
		case overdue || l.Leave():
			l.SendVotersOn()
		default:
			left = false
		}
	})
	return left
}
