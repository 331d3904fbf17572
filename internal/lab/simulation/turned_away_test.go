package simulation_test

// This file has offices whose own doors turn voters away near the close.

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
)

var (
	holdsJoins = world.Overload{Holds: 11 * sec, Beat: protocol.Frame(protocol.KindWait, nil)}
	dropsDials = world.Overload{Drops: 1}
)

func overloadDoor(s *simulation.Simulation, replica int, how world.Overload, from, to time.Duration) {
	m := s.Offices[leaf][replica]
	s.After(from, func() { m.Overload = how })
	s.After(to, func() { m.Overload = world.Overload{} })
}

// All of a town's voters try the same door first. The other two are idle, and know of no trouble.
func TestAnOfficeWaitsForThoseWhomOneFullDoorHolds(t *testing.T) {
	t.Parallel()
	for name, failover := range map[string]time.Duration{"the leader's": 0, "a follower's": 5 * sec} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			if failover != 0 {
				s.After(failover, func() { s.After(3*sec, outages["kill"](s.Offices[leaf][0])) })
			}
			overloadDoor(s, 0, holdsJoins, townLastCall-4*sec, time.Hour)
			expectSaved(t, s, addLastCrowd(s))
			expectSeal(t, s, 0, len(s.Voters), 0)
		})
	}
}

// Two doors have been full for a minute, so their voters pause for long. The third knows only of a short overload.
func TestAnOfficeWaitsForTheLongestOverloadOfAnyDoor(t *testing.T) {
	t.Parallel()
	const lastCall = 70 * sec
	s := newTown(t, 1, 200, lastCall+townMixing.LastCall)
	overloadDoor(s, 0, holdsJoins, 5*sec, lastCall+2*sec)
	overloadDoor(s, 1, holdsJoins, 5*sec, lastCall+2*sec)
	overloadDoor(s, 2, dropsDials, lastCall, lastCall+2*sec)
	expectSaved(t, s, addHonest(s, 60, lastCall-40*sec, lastCall))
}

func TestAnOfficeThatStillTurnsVotersAwayAtItsHardStopSaysSo(t *testing.T) {
	t.Parallel()
	for _, doors := range []int{1, 3} {
		t.Run(fmt.Sprint(doors, " doors"), func(t *testing.T) {
			mixing := villageMixing
			mixing.Overtime = sec
			s := townMixedBy(t, 1, 200, mixing, hours{0, townCloses})
			for door := range doors {
				overloadDoor(s, door, holdsJoins, townLastCall-4*sec, townCloses+5*sec)
			}
			addHonest(s, 10, townLastCall-sec, townLastCall)
			if finishVote(t, s); s.Seal(leaf, 0).Uncounted == 0 {
				t.Error("the seal does not say that the office could not count")
			}
		})
	}
}
