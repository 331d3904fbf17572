package simulation_test

// This file has offices that lose their leader, or all their memory, while the voters' network is down.

import (
	"fmt"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/timing"
	"referendum/voter"
)

// Five are held, or in line, when the power fails. The office is back long before their network is.
func TestAPowerCutDoesNotHideABlackout(t *testing.T) {
	t.Parallel()
	const fails, mended = townLastCall - 4*sec, townCloses + 25*sec
	for _, hasFullPool := range []bool{false, true} {
		t.Run(fmt.Sprint("full pool ", hasFullPool), func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			if hasFullPool {
				s.FillPool(leaf, fails-4*sec, fails-3*sec)
			}
			addHonest(s, 5, fails-3*sec, fails-2*sec)
			addHonest(s, 30, fails, townLastCall)
			cutVoters(s, fails, mended)
			for _, m := range s.Offices[leaf] {
				s.After(fails, m.CutPower)
				s.After(fails+2*sec, m.Start)
			}
			s.Pass(mended)
			expectSaved(t, s, s.Voters)
			expectSeal(t, s, 0, len(s.Voters), 0)
		})
	}
}

// Those who were connected lose their leader too, so the outage is never more than a doubt. It outlasts the wait for that.
func TestAFailoverDoesNotHideThatAWaitWasCutShort(t *testing.T) {
	t.Parallel()
	const fails, closes = townLastCall - 4*sec, townLastCall + 200*sec
	for _, failover := range []time.Duration{50 * sec, 150 * sec} {
		t.Run(fmt.Sprint(failover, " after last call"), func(t *testing.T) {
			mixing := townMixing
			mixing.LastCall = closes - townLastCall
			s := townMixedBy(t, 1, 200, mixing, hours{0, closes})
			addHonest(s, 5, fails-3*sec, fails-sec)
			cutVoters(s, fails, closes+timing.Doubt+10*sec)
			for _, at := range []time.Duration{fails + sec, townLastCall + failover} {
				s.After(at, func() { s.After(5*sec, outages["kill"](s.Leader(leaf))) })
			}
			s.Pass(closes + timing.Doubt + 10*sec)
			finishVote(t, s)
			expectCutShort(t, s, 0, 0, 5)
		})
	}
}

// Their packets stop in the test, and they never come back. Too few vote afterwards to outweigh them.
func TestHoldersOfTestCodesCannotFeignABlackout(t *testing.T) {
	t.Parallel()
	const residents, lasts, closes = 30, 20 * sec, 40*sec + overtime
	spec := newSpec(1, 3, residents, []int{1, 1}, 1, hours{lasts + overtime, closes})
	spec.Test = federationtest.Test{Codes: 50, Opens: federationtest.Opens, Closes: federationtest.Opens.Add(lasts)}
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	test, _ := s.Manifest.Test()
	for _, place := range placesFrom(residents, 5) {
		s.After(10*sec, s.AddVoter(simulation.Plan{Place: place, Choices: voter.Choices{test: 0}, Arrives: 2 * sec}).Quit)
	}
	cutVoters(s, 4*sec, 12*sec)
	s.Pass(closes)
	finishVote(t, s)
	expectSeal(t, s, 0, 0, 0)
}
