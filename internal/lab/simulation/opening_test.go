package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/voter"
)

// The first floor of them fill the pool.
func TestTheFirstBatchOfTheDayWaitsForNobody(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 1000, time.Minute)
	voters := addHonest(s, townMixing.Floor+townMixing.Batch, 0, 100*time.Millisecond)
	if s.Pass(2 * time.Second); saved(s) != len(voters) || !s.HadRun() {
		t.Errorf("%d of %d have voted, or none in a run", saved(s), len(voters))
	}
}

func TestATicketFromBeforeAnOpeningMakesNobodyPunctual(t *testing.T) {
	t.Parallel()
	s := returnWithAnEarlyTicket(t, false)
	finishVote(t, s)
	expectRefusal(t, s.Voters[0], 1, protocol.Closed)
	expectSeal(t, s, 1, 0, 0)
}

func TestAVisitAfterAnOpeningRenewsATicket(t *testing.T) {
	t.Parallel()
	s := returnWithAnEarlyTicket(t, true)
	expectSaved(t, s, s.Voters)
}

// returnWithAnEarlyTicket has a voter ask for two questions while only the first is open. It is back after
// the closing time, while the office makes up an outage. In between it may join once more, and leave at once.
func returnWithAnEarlyTicket(t *testing.T, joinsInBetween bool) *simulation.Simulation {
	const opens, closes = 2 * time.Minute, 3 * time.Minute
	s := townWith(t, 1, 200, hours{0, closes}, hours{opens, closes})
	early := arriving(s, 3*sec, 20*time.Millisecond)
	early.Choices, early.Returns, early.LeavesHeld, early.Silent = voter.Choices{0: 0, 1: 0}, closes, true, false
	if joinsInBetween {
		early.Returns = opens
		s.After(opens, func() { leaveWithTicket(s, early, closes+4*sec) })
		s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
			if v != early {
				return session
			}
			return withoutLodgements(s, session, opens, closes)
		}
	}
	s.FillPool(leaf, opens, opens+sec)
	s.Pass(closes - 10*sec)
	for _, m := range s.Offices[leaf] {
		s.After(11*sec, outages["kill"](m))
	}
	return s
}
