package simulation_test

import (
	"fmt"
	"testing"

	"referendum/internal/lab/known"
)

// They hang up behind a failed proxy.
func TestAVillageWaitsForTwoWhoAreCutOff(t *testing.T) {
	known.Bug(t, "outage-without-a-trace", `breaches=\[q1:unserved=1\(voter \d+\)\]`, `breaches=\[\]`)
	t.Parallel()
	closeBothWays(t, 3000594, drawVillage(3000594))
}

// She is on a slow line, and the only one whose connection the failed proxy has ended.
func TestATownWaitsForOneWhoIsCutOff(t *testing.T) {
	known.Bug(t, "outage-without-a-trace", `breaches=\[q0:unserved=1\(voter \d+\)\]`)
	t.Parallel()
	closeBothWays(t, 13000071, drawSetting(13000071, false))
}

// He comes just before the closing time, and says that he has tried since before last call.
func TestOneLiarWhoEndsALullPutsNoSealInDoubt(t *testing.T) {
	known.Bug(t, "three-voters-feign-a-blackout", `breaches=\[q1:falsely-cut-short\]`)
	t.Parallel()
	closeVillageByDefault(t, 12000124)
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
