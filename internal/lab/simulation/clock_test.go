package simulation_test

import (
	"testing"
	"time"

	"referendum/protocol"
)

// One replica is gone, and the other two restart. One of their two clocks is slow.
func TestASlowClockDoesNotTakeOverAtARestart(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{15 * time.Second, time.Hour} {
		s := newTown(t, 1, 200, townCloses)
		office := s.Offices[leaf]
		s.After(time.Second, func() { office[0].Skew -= slow })
		s.After(4*time.Second, office[2].Kill)
		for _, m := range office[:2] {
			s.After(5*time.Second, func() { s.After(500*time.Millisecond, outages["kill"](m)) })
		}
		inTime, late := addFinalBatch(s), addHonest(s, 40, townCloses+time.Second, townCloses+3*time.Second)
		s.Pass(townCloses + 5*time.Second)
		expectSaved(t, s, inTime)
		for _, v := range late {
			expectRefusal(t, v, 0, protocol.Closed)
		}
	}
}
