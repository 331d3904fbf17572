package simulation_test

// This file has offices whose own doors turn voters away near the close.

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/shutting"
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

// Every voter is served before last call. From then on one door has no room, and only somebody who never joins dials it.
func floodAfterTheLastVoter(t *testing.T, dials int) {
	s := newVillage(t)
	voters := addHonest(s, villageMixing.Batch, sec, 2*sec)
	overloadDoor(s, 0, dropsDials, townLastCall-2*sec, time.Hour)
	for i := range dials {
		s.After(townLastCall+time.Duration(i-1)*sec, func() { pestAt(s, len(voters)).dial() })
	}
	s.Pass(townCloses + villageMixing.Overtime)
	expectSaved(t, s, voters)
	expectClosedBy(t, s, 0, townCloses+2*sec)
	if s.Seal(leaf, 0).Uncounted > 0 {
		t.Error("the seal says that the office could not count")
	}
}

func TestAFullDoorThatNobodyDialsHoldsUpNoClose(t *testing.T) {
	t.Parallel()
	floodAfterTheLastVoter(t, 0)
}

func TestAFloodHoldsUpNoClose(t *testing.T) {
	t.Parallel()
	known.Bug(t, "flood-holds-an-office-open", `the office closed 1m58[.\d]*s too late`, "the office could not count")
	floodAfterTheLastVoter(t, 135)
}

// Every door drops a fifth of its dials, and the office serves voters all the while.
func TestAnOfficeThatIsOnlyFullIsNotListedAsDown(t *testing.T) {
	t.Parallel()
	known.Bug(t, "overload-is-listed-as-down", "the seal calls the office down")
	s := newTown(t, 1, 600, townCloses)
	for door := range s.Offices[leaf] {
		overloadDoor(s, door, world.Overload{Drops: 0.2}, townLastCall-10*sec, townLastCall-sec)
	}
	expectSaved(t, s, addHonest(s, 600, townLastCall-10*sec, townLastCall-sec))
	for _, i := range s.Seal(leaf, 0).Evening.Interruptions {
		if i.Cause == shutting.Down && i.To.Sub(federationtest.Opens) > townLastCall-5*sec {
			t.Errorf("the seal calls the office down for %v", i.To.Sub(i.From))
		}
	}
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

// Each door is full in its own way and at its own times, beside the faults of a village's close.
func TestRandomOverloadsAtAClose(t *testing.T) {
	t.Parallel()
	closeSeeds.Each(t, func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 10))
		e := newEvening(t, seed, setting{
			Faults:  oneOf(r, nil, nil, []string{"leader-kill"}, []string{"leader-pause"}),
			Village: true, Questions: 1, Day: 40 * sec, Overtime: 150 * sec, Crowd: 25, Spread: oneOf(r, 3*sec, 30*sec), Late: 3, Slow: oneOf(r, 0, 0.1),
		})
		for _, door := range r.Perm(3)[r.IntN(3):] {
			from, to := e.Day-e.Between(0, 35*sec), e.Day+e.Between(0, 20*sec)
			overloadDoor(e.Simulation, door, oneOf(r, holdsJoins, dropsDials, world.Overload{Drops: 0.8}), from, to)
			e.outages = append(e.outages, outage{from: from, to: to + holdsJoins.Holds})
		}
		if breaches := e.play(); len(breaches) > 0 {
			t.Errorf("CLOSE seed=%d breaches=%v %+v outages=%v", seed, breaches, e.setting, e.outages)
		}
	})
}
