package simulation_test

import (
	"fmt"
	"testing"

	"referendum/internal/lab/known"
)

// In 3000594 they hang up behind a failed proxy. In 3000506 the leader fails while they are cut off, and has had only one of them in line.
func TestAVillageWaitsForTwoWhoAreCutOff(t *testing.T) {
	t.Parallel()
	for seed, failure := range map[uint64]string{3000506: "q0:unserved=2", 3000594: "q1:unserved=1"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			known.Bug(t, "outage-without-a-trace", `breaches=\[`+failure+`\(voter \d+\)\]`, `breaches=\[\]`)
			closeBothWays(t, seed, drawVillage(seed))
		})
	}
}

func TestALiarAddsNoSecondWayBackAfterAFailover(t *testing.T) {
	t.Parallel()
	closeBothWays(t, 3001400, drawVillage(3001400))
}

// No door is dead, and somebody whom the outage has kept out for a moment gets in before the closing time.
func TestAVillageTakesAShortWaitForASignOfAnOutage(t *testing.T) {
	t.Parallel()
	for seed, failure := range map[uint64]string{3000973: "8", 3001118: "55"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			known.Bug(t, "outage-without-a-trace", `breaches=\[q0:unserved=`+failure+`\(voter \d+\)\]`)
			closeBothWays(t, seed, drawVillage(seed))
		})
	}
}
