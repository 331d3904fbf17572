package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// keptWaiting is a session that reaches no replica for a while, as at an
// overloaded office.
type keptWaiting struct{ dawdler }

func (k *keptWaiting) Start(now time.Duration) []voter.Effect {
	k.held = k.Session.Start(now)
	return []voter.Effect{{Action: voter.SetTimer, At: now + k.wait}}
}

func keepWaiting(s *simulation.Simulation, voters []*simulation.Voter, wait time.Duration) {
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if slices.Contains(voters, v) {
			return &keptWaiting{dawdler{Session: session, wait: wait}}
		}
		return session
	}
}

// expectTold ends a vote in which too few are left for a batch. Those who began
// by last call must be told stranded, and the rest closed.
func expectTold(t *testing.T, s *simulation.Simulation, voters []*simulation.Voter) {
	t.Helper()
	if err := s.Finish(patience); err != nil {
		t.Fatal(err)
	}
	for _, v := range voters {
		if v.Arrives <= townLastCall {
			expectRefusal(t, v, 0, protocol.Stranded)
		} else {
			expectRefusal(t, v, 0, protocol.Closed)
		}
	}
}

// aroundLastCall sends a near voter and a far one just before last call, and two more just after.
func aroundLastCall(s *simulation.Simulation) []*simulation.Voter {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 600 * time.Millisecond} {
		arriving(s, townLastCall-50*time.Millisecond, roundTrip)
		arriving(s, townLastCall+50*time.Millisecond, roundTrip)
	}
	return s.Voters[len(s.Voters)-4:]
}

func TestWaitToGetInDoesNotChangeTheRefusal(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"none": 0, "past last call": 3 * time.Second, "past the close": 9 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 40, townCloses)
			voters := aroundLastCall(s)
			keepWaiting(s, voters, wait)
			expectTold(t, s, voters)
		})
	}
}

// A join that comes during a blame is taken up only at the verdict.
func TestWaitForAVerdictDoesNotChangeTheRefusal(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	voters := addHonest(s, 36, townLastCall-500*time.Millisecond, townLastCall-100*time.Millisecond)
	voters[0].Offence = shuffle.WrongVector
	for _, v := range voters[1:11] { // so many that the blame waits out its deadline
		v.Returns, v.Watch = townCloses, func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Voided {
				v.Vanish()
			}
		}
	}
	expectTold(t, s, voters[11:])
}

func TestChangeOfLeaderDoesNotChangeTheRefusal(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"back at once": 0, "back late in the term": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 40, townCloses)
			voters := aroundLastCall(s)
			keepWaiting(s, voters, wait)
			s.After(townLastCall+2*time.Second, func() { s.Leader(leaf).Kill() })
			expectTold(t, s, voters)
		})
	}
}

// A voter's word decides how they are refused, and never who is served.
func TestStatedWaitMovesNobodyForward(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, 60*time.Second)
	voters := addHonest(s, 40, 20*time.Second, 21*time.Second)
	keepWaiting(s, addHonest(s, 1, 0, time.Second), 22*time.Second)
	addHonest(s, 60, 48*time.Second, 51*time.Second)
	waits := timeWaits(s, voters)
	expectSaved(t, s, s.Voters)
	if least := slices.Min(*waits); least < townMixing.Patience-time.Second {
		t.Errorf("a short batch started after %v", least)
	}
}

func TestWayToTheLeaderDoesNotChangeTheRefusal(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 40, townCloses)
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return sideDoor{session, 2}
	}
	s.After(townLastCall-100*time.Millisecond, func() { s.After(700*time.Millisecond, s.Leader(leaf).Pause()) })
	expectTold(t, s, aroundLastCall(s))
}
