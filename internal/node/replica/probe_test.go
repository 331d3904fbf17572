package replica_test

import (
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

func TestOnASlowLineAFollowerIsSentWhatItMissedOnce(t *testing.T) {
	const missed = 10 * timing.SlowestLine
	g := newGroup(t, 1, 3)
	g.settle()
	leader := g.awaitLeader()
	follower := (leader + 1) % 3
	mend := g.machines[follower].Isolate()
	g.commit(strings.Repeat("x", missed))
	line := g.Limit(timing.SlowestLine, func(from, to federation.ReplicaID) bool {
		return from == g.machines[leader].ID && to == g.machines[follower].ID
	})
	mend()
	g.settle()
	if g.Run(time.Second); line.Sent > missed*3/2 {
		t.Errorf("it was sent %d bytes for the %d that it lacked", line.Sent, missed)
	}
}
