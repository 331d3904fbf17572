package simulation_test

// This file has closes with the times that a plan gives by default, and what seals say of an evening.

import (
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/shutting"
	"referendum/record"
)

const defaultLastCall, defaultOvertime, defaultPatience = 12 * time.Minute, 10 * time.Minute, 10 * time.Second

// shortPatience leaves few voters in line for an outage to cut off. It was the default of 0.11.0.
const shortPatience = 3500 * time.Millisecond

// expectDown wants a seal to list nothing after the start of the vote but an outage of its own, with both ends true within some time.
func expectDown(t *testing.T, s *simulation.Simulation, within time.Duration, o outage) {
	t.Helper()
	list := slices.DeleteFunc(s.Seal(leaf, 0).Evening.Since(federationtest.Opens), func(i shutting.Interruption) bool { return i.To < 10*sec })
	if len(list) != 1 || list[0].Cause != shutting.Down || (list[0].From-o.from).Abs() > within || (list[0].To-o.to).Abs() > within {
		t.Errorf("after the outage %v the seal lists %v", o, list)
	}
}

// These are the faults of TestRandomVillageClose. With these times the oracle excuses only the mark that three liars
// can cause, and the wait that twenty can. Each seed is played once, to save time.
func TestRandomVillageCloseWithDefaultTimes(t *testing.T) {
	t.Parallel()
	closeSeeds.Each(t, closeVillageByDefault)
}

func closeVillageByDefault(t *testing.T, seed uint64) {
	x := drawVillage(seed)
	x.LastCall, x.Overtime, x.Extension, x.Stay = defaultLastCall, defaultOvertime, 0, seed%2 == 0
	randomClose(t, seed, x)
}

// These are the faults of TestRandomClose.
func TestRandomCloseWithDefaultTimes(t *testing.T) {
	t.Parallel()
	withEachPatience(t, func(t *testing.T, seed uint64, patience time.Duration) {
		x := drawSetting(seed, false)
		x.LastCall, x.Overtime, x.Patience, x.Extension, x.Stay = defaultLastCall, defaultOvertime, patience, 0, seed%2 == 0
		randomClose(t, seed, x)
	})
}

// withEachPatience plays each seed of the closes with the default patience, and with a short one.
func withEachPatience(t *testing.T, play func(t *testing.T, seed uint64, patience time.Duration)) {
	for _, patience := range []time.Duration{defaultPatience, shortPatience} {
		t.Run(patience.String(), func(t *testing.T) {
			closeSeeds.Each(t, func(t *testing.T, seed uint64) { play(t, seed, patience) })
		})
	}
}

// It is TestLostGoodbyesDoNotHoldAnOfficeUntilItsHardStop with more time after last call. The office
// still cannot tell lost goodbyes from lost receipts, so its seal lists them as a report.
func TestLostGoodbyesDelayNoCalmOffice(t *testing.T) {
	t.Parallel()
	for _, lastCall := range []time.Duration{2 * time.Minute, defaultLastCall} {
		s := townCalling(t, lastCall)
		s.FillPool(leaf, 0, sec)
		var last []*simulation.Voter
		for range 5 {
			last = append(last, arriving(s, townLastCall-sec, 100*time.Millisecond))
		}
		if !s.RunUntil(townCloses, func() bool { return slices.ContainsFunc(last[1:], func(v *simulation.Voter) bool { return v.Done }) }) {
			t.Fatal("the last voters were not served")
		}
		cutVoters(s, 0, 5*sec)
		s.Pass(lastCall)
		expectSaved(t, s, last)
		if expectClosedBy(t, s, 0, townLastCall+lastCall); !slices.ContainsFunc(s.Seal(leaf, 0).Evening.Interruptions, isReport) {
			t.Errorf("the seal lists %v", s.Seal(leaf, 0).Evening)
		}
	}
}

func isReport(i record.Interruption) bool { return i.Cause == shutting.Reported }

// Nothing else shows this outage, so the seal's readers must be able to see when the voters stopped coming.
func TestASealSaysWhenItsLastVoterWasHeard(t *testing.T) {
	t.Parallel()
	for _, failsOver := range []bool{false, true} {
		s := townCalling(t, defaultLastCall)
		s.FillPool(leaf, 0, sec)
		last := arriving(s, 10*sec, 20*time.Millisecond)
		if failsOver {
			failOver(s, 5*time.Minute)
		}
		s.Pass(defaultLastCall)
		expectSaved(t, s, []*simulation.Voter{last})
		if heard := s.Seal(leaf, 0).Evening.LastVoter.Sub(federationtest.Opens); heard != last.Arrives {
			t.Errorf("with a failover: %v, the last voter was heard after %v", failsOver, heard)
		}
	}
}

// The doors' reports reach the new leader only a slow round trip after its election, and that is after the hard stop.
func TestASealListsAnOutagePastTheHardStopHoweverSlowTheLinks(t *testing.T) {
	t.Parallel()
	s := townWithShortOvertime(t)
	s.FillPool(leaf, 0, sec)
	down := outage{from: townLastCall - 6*sec, to: townCloses + shortOvertime + 3*sec}
	failOffice(s, "kill", down.from, down.to)
	s.Pass(down.to - sec)
	s.Weather.Message = world.Delay{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond}
	finishVote(t, s)
	if list := s.Seal(leaf, 0).Evening.Since(federationtest.Opens); !slices.ContainsFunc(list, func(i shutting.Interruption) bool {
		return i.Cause == shutting.Down && i.From <= down.from+2*sec && i.To >= down.to
	}) {
		t.Errorf("after the outage %v the seal lists %v", down, list)
	}
}
