package gate

import (
	"math"
	"time"

	"referendum/internal/timing"
)

// Behind a long queue on the machine's own link, a voter gives her dial up before its handshakes end. She never
// reaches the lobby, so the governor sees no load at all. Yet the kernel answers her again and again, and her device
// rejects each answer, so such dials alone can keep the link full for good. A dial that is dropped costs a fifth
// of that, and its voter goes to a door on another machine. journal/slow-machines.md has the measurements.

const (
	// halvingQueue is how much more of a queue halves the dials that pass.
	halvingQueue = 100 * time.Millisecond
	// leastPassing lets a voter in within some seconds where the queue has another cause, and every door has it.
	leastPassing = 1.0 / 32
)

// shareBehind returns the share of the dials that may pass a queue. It has no memory, so all replicas of a
// machine give way alike, and none stays shut once the queue has gone.
func shareBehind(queue time.Duration) float64 {
	return min(max(math.Exp2(-float64(queue-timing.LongQueue)/float64(halvingQueue)), leastPassing), 1)
}

// Queued tells the gate how long packets now wait on the machine's link.
func (g *Gate) Queued(queue time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queue = queue; shareBehind(queue) < 1 {
		g.wake(time.Now())
	}
}

// isAFollowers reports whether the queue that a leader's busiest link meets is at its other end.
// If the leader held its own voters back for that, they would turn to the very door that has the queue.
func (g *Gate) isAFollowers(queue time.Duration) bool {
	return queue >= timing.LongQueue && g.queue == 0 && g.config.Leads != nil && g.config.Leads()
}
