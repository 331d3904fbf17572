package simulation_test

// This file has offices that lose their leader, or all their memory, while the voters' network is down.

import (
	"fmt"
	"slices"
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
	for _, failover := range []time.Duration{50 * sec, 150 * sec} {
		t.Run(fmt.Sprint(failover, " after last call"), func(t *testing.T) {
			expectCutShort(t, failTwiceInAnOutage(t, failover, timing.Doubt+10*sec), 0, 0, 5)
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

// An official tries them all from the town hall, while the voters' network is down.
func TestHoldersOfTestCodesCannotEndABlackout(t *testing.T) {
	t.Parallel()
	const residents, lasts, closes = 60, 20 * sec, 60*sec + overtime
	const fails, mended = closes - lastCall - 8*sec, closes + 3*sec
	spec := newSpec(1, 3, residents, []int{1, 1}, 1, hours{lasts + overtime, closes})
	spec.Test = federationtest.Test{Codes: 50, Opens: federationtest.Opens, Closes: federationtest.Opens.Add(lasts)}
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	test, _ := s.Manifest.Test()
	come := func(places []int, question int, at time.Duration) (voters []*simulation.Voter) {
		for _, place := range places {
			voters = append(voters, s.AddVoter(simulation.Plan{Place: place, Choices: voter.Choices{question: 0}, Arrives: at}))
		}
		return voters
	}
	voters := append(come(placesFrom(0, 5), 0, fails-3*sec), come(placesFrom(5, 40), 0, fails+sec)...)
	cutVoters(s, fails, mended, come(placesFrom(residents, 50), test, fails+6*sec)...)
	s.Pass(mended)
	expectSaved(t, s, voters)
}

// Five have joined for a second question when their network and the leader fail.
func TestANewLeaderMissesThoseWhoVotedInAnEarlierQuestion(t *testing.T) {
	t.Parallel()
	const opens, closes = townCloses + 30*sec, townCloses + 2*time.Minute
	const fails, mended = closes - 12*sec, closes + 25*sec
	s := townMixedBy(t, 1, 200, townMixing, hours{0, townCloses}, hours{opens, closes})
	var second []*simulation.Voter
	for i, v := range slices.Clone(addHonest(s, 40, sec, 2*sec)) {
		delete(v.Choices, 1)
		plan := simulation.Plan{Place: v.Place, Choices: voter.Choices{1: 0}, Arrives: fails + sec}
		if i < 5 {
			plan.Arrives = fails - 1500*time.Millisecond
		}
		second = append(second, s.AddVoter(plan))
	}
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return withoutLodgements(s, session, opens, fails)
	}
	cutVoters(s, fails, mended)
	s.After(fails, func() { s.Leader(leaf).Kill() })
	s.Pass(mended)
	expectSaved(t, s, second)
}

// Her lodgements did not get through in the morning. They do not at last call either, until after the closing time.
func TestTroubleInTheMorningCostsAVoterNoWaitAtTheClose(t *testing.T) {
	t.Parallel()
	const closes = 5 * time.Minute
	s := newTown(t, 1, 200, closes)
	s.FillPool(leaf, 0, sec)
	morning := arriving(s, 20*sec, 20*time.Millisecond)
	s.After(2*time.Minute, morning.Quit)
	plan := morning.Plan
	plan.Arrives = closes - townMixing.LastCall - 100*time.Millisecond
	evening := s.AddVoter(plan)
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return withoutLodgements(s, session, 15*sec, closes+sec)
	}
	s.Pass(closes)
	expectSaved(t, s, []*simulation.Voter{evening})
}

// The outage ends within the wait for a doubt.
func TestTwoFailoversDoNotHideAnOutageThatIsMadeUp(t *testing.T) {
	t.Parallel()
	for _, failover := range []time.Duration{50 * sec, 150 * sec} {
		expectSeal(t, failTwiceInAnOutage(t, failover, 10*sec), 0, 0, 5)
	}
}

func failTwiceInAnOutage(t *testing.T, failover, pastClosing time.Duration) *simulation.Simulation {
	const fails, closes = townLastCall - 4*sec, townLastCall + 200*sec
	mixing := townMixing
	mixing.LastCall = closes - townLastCall
	s := townMixedBy(t, 1, 200, mixing, hours{0, closes})
	addHonest(s, 5, fails-3*sec, fails-sec)
	cutVoters(s, fails, closes+pastClosing)
	for _, at := range []time.Duration{fails + sec, townLastCall + failover} {
		s.After(at, func() { s.After(5*sec, outages["kill"](s.Leader(leaf))) })
	}
	s.Pass(closes + pastClosing)
	finishVote(t, s)
	return s
}
