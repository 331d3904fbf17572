package simulation_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/municipal/ballotbox"
)

// The leader puts a close in place of the first run's entry, and is then switched off.
func TestLeaderCannotCloseEarly(t *testing.T) {
	t.Parallel()
	const closes, leastRun = 5 * time.Minute, 20_000
	s := newTown(t, 1, 400, closes)
	voters := addHonest(s, 100, time.Second, 2*time.Second)
	early := ballotbox.Close{Closes: s.Manifest.Referenda[0].Closes, At: s.Manifest.Referenda[0].Closes}
	lyingLeader(s).onEntry(func(_ int, entry []byte) []byte {
		if len(entry) >= leastRun {
			return early.Entry()
		}
		return entry
	})
	s.Run(20 * time.Second)
	for _, m := range s.Offices[leaf][1:] {
		if status := simulation.NodeOn(m).Status(); status.Referenda[0].Phase != api.Open {
			t.Fatal(lieWorks, "and the vote is", status.Referenda[0].Phase)
		} else if !strings.Contains(status.Alarm, "replica 0 wants to close") {
			t.Errorf("a follower's alarm is %q", status.Alarm)
		}
	}
	s.Offices[leaf][0].Kill()
	voters = slices.Concat(voters, addHonest(s, 100, time.Minute, time.Minute+time.Second))
	s.Run(closes + time.Minute)
	expectSaved(t, s, voters)
}

// The close needs this follower, which must not take its own clock's word against the leader's.
func TestAFollowerWithASlowClockHoldsUpNoClose(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	voters := addFinalBatch(s)
	s.Run(5 * time.Second)
	s.Offices[leaf][1].Skew = -time.Hour
	s.Offices[leaf][2].Kill()
	s.Run(townCloses - s.Now() + 3*time.Second)
	if alarm := simulation.NodeOn(s.Offices[leaf][1]).Status().Alarm; s.Seal(leaf, 0) == nil || alarm != "" {
		t.Errorf("3 s after the close the seal is %v, and the alarm %q", s.Seal(leaf, 0), alarm)
	}
	expectSaved(t, s, voters)
}
