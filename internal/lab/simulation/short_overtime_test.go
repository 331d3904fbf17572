package simulation_test

// This file has an office whose hard stop leaves no room for a failover and another run.

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/voter"
)

func townWithLittleOvertime(t *testing.T) *simulation.Simulation {
	mixing := townMixing
	mixing.Overtime = time.Second
	return townMixedBy(t, 1, 200, mixing, hours{0, townCloses})
}

func vanishesWhenInvited(v *simulation.Voter) {
	v.Silent, v.Returns, v.Watch = false, time.Hour, func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.Invited {
			v.Vanish()
		}
	}
}

// To hold the run for a dropout would stake all its members on there being no failover.
func TestAnOfficeWithLittleOvertimeGivesUpNoLastRun(t *testing.T) {
	t.Parallel()
	s := townWithLittleOvertime(t)
	fillPoolFirst(t, s)
	voters := addLastCrowd(s)
	vanishesWhenInvited(voters[0])
	if s.Pass(townLastCall + 1800*time.Millisecond); saved(s) != len(voters)-1 {
		t.Errorf("%d are saved, and a failover now would outlast the hard stop", saved(s))
	}
}

// So would a wait for one before it starts.
func TestAnOfficeWithLittleOvertimeStartsItsLastRunWithoutThoseWhoAreAway(t *testing.T) {
	t.Parallel()
	s := townWithLittleOvertime(t)
	fillPoolFirst(t, s)
	voters := addLastCrowd(s)
	voters[0].Silent, voters[0].Returns = false, time.Hour
	s.After(townLastCall-100*time.Millisecond, voters[0].Vanish)
	if s.Pass(townLastCall + 1800*time.Millisecond); saved(s) != len(voters)-1 {
		t.Errorf("%d are saved, and a failover now would outlast the hard stop", saved(s))
	}
}

func TestAnOfficeWithLittleOvertimeStartsNoBareFloorWhileVotersAreJoining(t *testing.T) {
	t.Parallel()
	s := townWithLittleOvertime(t)
	fillPoolForLastCall(s)
	voters, voided := addHonest(s, townMixing.Floor-1, townLastCall-3*time.Second, townLastCall-time.Second), false
	for i := range 6 {
		arriving(s, townLastCall+time.Duration(i+1)*100*time.Millisecond, 20*time.Millisecond)
	}
	for _, v := range voters[:5] {
		vanishesWhenInvited(v)
	}
	voters[5].Watch = func(_ *simulation.Voter, p voter.Progress) { voided = voided || p.Stage == voter.Voided }
	if s.Pass(townLastCall + 3*time.Second); voided || !hasVoted(voters[5]) {
		t.Errorf("a run was void: %v, and %d are saved", voided, saved(s))
	}
}

func TestVotersWhoKeepRejoiningDoNotHoldABareFloor(t *testing.T) {
	t.Parallel()
	s := townWithLittleOvertime(t)
	fillPoolForLastCall(s)
	voters := addHonest(s, townMixing.Floor+3, townLastCall-3*time.Second, townLastCall-2*time.Second)
	for i := range 100 {
		v := voters[i%3]
		v.Silent, v.Returns, v.RoundTrip = false, 50*time.Millisecond, 20*time.Millisecond
		s.After(townLastCall-time.Second+time.Duration(i)*100*time.Millisecond, func() {
			if !v.Done {
				v.Reload()
			}
		})
	}
	if s.Pass(townLastCall + 5*time.Second); saved(s) < townMixing.Floor {
		t.Errorf("%d are saved", saved(s))
	}
}

func TestVotersWhoKeepRejoiningDoNotHoldAFloorThatNeedsOneOfThem(t *testing.T) {
	t.Parallel()
	s := townWithLittleOvertime(t)
	fillPoolForLastCall(s)
	voters := addHonest(s, townMixing.Floor+2, townLastCall-3*time.Second, townLastCall-2*time.Second)
	for i := range 60 {
		v := voters[i%3]
		v.Silent, v.Returns, v.RoundTrip = false, 50*time.Millisecond, 20*time.Millisecond
		s.After(townLastCall-time.Second+time.Duration(i)*200*time.Millisecond, func() {
			if !v.Done {
				v.Reload()
			}
		})
	}
	if s.Pass(townLastCall + 5*time.Second); saved(s) < townMixing.Floor-1 {
		t.Errorf("%d are saved", saved(s))
	}
}
