package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/timing"
	"referendum/voter"
)

// This file has the voters who are too few for a run. Those who have shuffled hide
// nobody again, so only the pool or another run of theirs can serve them.

// The rush promises more, so its batch takes the whole line. Then only ten come.
func TestTheLastFewToComeAreServed(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 2000, 2*time.Minute)
	addHonest(s, 100, time.Second, 5*time.Second)
	addHonest(s, 10, 20*time.Second, time.Minute)
	expectSaved(t, s, s.Voters)
}

// Twenty seem to be company for the last voters, and then leave.
func TestManyWhoLeaveCannotStrandThoseWhoWait(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 100, time.Minute)
	voters := addHonest(s, 70, time.Second, 5*time.Second)
	for i := range 20 {
		p := pestAt(s, len(voters)+i)
		s.After(8*time.Second, func() { s.After(20*time.Second, p.dial().Close) })
	}
	if s.Pass(time.Minute); saved(s) != len(voters) {
		t.Errorf("%d of %d are served by the closing time", saved(s), len(voters))
	}
	s.Pass(timing.Doubt) // nobody comes after them, so a proxy that fails looks the same
	expectSaved(t, s, voters)
}

// Nobody else can come, so the run is the last, long before last call.
func TestAMemberWhoStumblesInTheRunOfAWholeRollIsServed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		silent  bool
		returns time.Duration
	}{"hangs up": {false, 300 * time.Millisecond}, "goes silent": {true, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s := newBusyTown(t, 1, 40, 10*time.Minute)
			v := addHonest(s, 40, time.Second, 2*time.Second)[0]
			v.Silent, v.Returns = c.silent, c.returns
			v.Watch = func(v *simulation.Voter, p voter.Progress) {
				if p.Stage == voter.Invited {
					v.Watch = nil
					v.Vanish()
				}
			}
			expectSaved(t, s, s.Voters)
		})
	}
}

func TestAMemberWhoIsGoneHoldsAWholeRollForSeconds(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 40, 10*time.Minute)
	voters := addHonest(s, 40, time.Second, 2*time.Second)
	voters[0].Dropout, voters[0].Silent, voters[0].Returns = 1, true, 5*time.Minute
	s.Pass(45 * time.Second)
	if i := slices.IndexFunc(voters[1:], func(v *simulation.Voter) bool { return !hasVoted(v) }); i >= 0 {
		t.Errorf("voter %d has no receipt yet", i+1)
	}
}
