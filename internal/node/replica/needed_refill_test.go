package replica_test

import (
	"testing"
	"time"

	"referendum/internal/lab/known"
)

// A leader of another office on the same machine hands over once their link has had a queue of 0.2 s for a second.
func TestNeededRefillLeavesNoLastingQueue(t *testing.T) {
	known.Bug(t, "needed-refill-fills-the-link", "the link had a queue")
	const step, longQueue = 100 * time.Millisecond, 200 * time.Millisecond
	g := newGroupIn(t, 1, newFederation(2, 3))
	g.leaveBehind()
	line := g.thinUplink(g.machines[0])
	wipe(g.keepers[3:]...)
	g.propose(0, "needs it")
	g.Run(10 * time.Second) // in which its first pieces find out how thin the link is
	var queue, lasted, longest time.Duration
	for sent, began := line.Sent, g.Now(); !g.isCommitted("needs it") && g.Now()-began < time.Minute; sent = line.Sent {
		g.Run(step)
		if queue = max(queue+time.Duration(line.Sent-sent)*time.Second/thinRate-step, 0); queue < longQueue {
			lasted = 0
			continue
		}
		lasted += step
		longest = max(longest, lasted)
	}
	if longest > time.Second {
		t.Errorf("the link had a queue for %v on end", longest)
	}
}
