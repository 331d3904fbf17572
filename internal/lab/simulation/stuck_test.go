package simulation_test

// This file has a voter whose frames sit in TCP's back-off, while those of her door still reach her.

import (
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/voter"
)

// stick has some of a voter's connections carry nothing of hers from her ballots on. It returns the first frame that is stuck in each.
func stick(s *simulation.Simulation, who *simulation.Voter, connections int) map[voter.Link]protocol.Kind {
	stuck := map[voter.Link]protocol.Kind{}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v != who {
			return session
		}
		return edited{session, func(e *voter.Effect) {
			kind, _ := protocol.Split(e.Data)
			if e.Action == voter.Send && (kind == protocol.KindAnswer || kind == protocol.KindLodgements) && len(stuck) < connections {
				stuck[e.Link] = kind
			}
			if stuck[e.Link] != 0 {
				e.Action = 0
			}
		}}
	}
	return stuck
}

// After the first connection, the office has heard everyone else and waits only for her.
func TestAVoterWhoseLodgementsAreStuckIsServedAtLastCall(t *testing.T) {
	t.Parallel()
	known.Bug(t, "stuck-frames-miss-the-close", "1 of 1 voters have no receipt")
	s := newVillage(t)
	s.FillPool(leaf, 0, sec)
	stuck := stick(s, arriving(s, townLastCall-sec/10, 150*time.Millisecond), 2)
	if expectSaved(t, s, s.Voters); stuck[1] != protocol.KindLodgements {
		t.Errorf("the kinds of frame that were stuck are %v", stuck)
	}
}
