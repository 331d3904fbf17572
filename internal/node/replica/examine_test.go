package replica_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
)

// examine finds an entry's two halves, in a check each. Judge holds them against the entry,
// so every storm shows that a finding is whole and belongs to the entry that was committed.
func examine(e replica.Entry) (finding any, checks []func()) {
	halves, middle := new([2]string), len(e.Data)/2
	return halves, []func(){func() { halves[0] = string(e.Data[:middle]) }, func() { halves[1] = string(e.Data[middle:]) }}
}

func TestEntriesAreExaminedWhileTheyAreSynced(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.settle()
	const hop, work = 2 * time.Millisecond, 25 * time.Millisecond // a sync, or a check
	g.Weather = world.Weather{Message: world.Delay{Min: hop, Max: hop}, Work: world.Delay{Min: work, Max: work}}
	g.Run(time.Second)
	// The keepers add a round trip and a sync. Checks that began only then would add a third.
	g.propose(0, "alone")
	g.await("a follower to apply it", 5*hop+2*work+time.Millisecond, func() bool { return g.node(1).applied == founding+1 })
	for i := range 8 { // the first has a sync to itself, and the others share the next
		g.propose(0, fmt.Sprint("entry ", i))
	}
	g.await("a follower to apply them all", 5*hop+3*work+time.Millisecond, func() bool { return g.node(1).applied == founding+9 })
}
