package simulation_test

// This file has outages in which some packets still pass, or some voters' devices still answer a ring.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
)

// mended is when these outages end.
const mended = defaultCloses + time.Minute

func numbersOf(voters ...*simulation.Voter) (numbers []int) {
	for _, v := range voters {
		numbers = append(numbers, v.Number)
	}
	return numbers
}

// filterVoters loses the voters' packets with more than some bytes of data, from a time until mended.
func filterVoters(s *simulation.Simulation, from time.Duration, most int, elsewhere ...*simulation.Voter) {
	s.After(from, func() { s.After(mended-from, s.FilterVoters(most, numbersOf(elsewhere...)...)) })
}

func expectSavedAfterTheOutage(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	s.Pass(mended + time.Minute - s.Now())
	expectSaved(t, s, s.Voters)
}

// expectNoHiddenLoss demands a mark on a seal that leaves out more voters than it lists.
func expectNoHiddenLoss(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	s.Pass(defaultCloses + defaultOvertime + time.Minute - s.Now())
	lost := len(slices.DeleteFunc(slices.Clone(s.Voters), hasVoted))
	if seal := s.Seal(leaf, 0); lost > int(seal.NotServed) && !seal.IsMarked() {
		t.Errorf("%d punctual voters are lost under a seal with no mark", lost)
	}
}

func TestAFilterThatPassesOnlyTheRingLosesNobody(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []int{1, 4} {
		s, _ := rushEndingWith(t, cutOff)
		filterVoters(s, faintFails, 0)
		addHonest(s, 10, faintFails+sec, townLastCall)
		expectSavedAfterTheOutage(t, s)
	}
}

// The leader fails after the answers, and before any dial is seen to fail.
func TestANewLeaderInheritsTheDoubtAndNotTheAnswers(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []int{1, 4} {
		s, _ := rushEndingWith(t, cutOff)
		filterVoters(s, faintFails, 0)
		addHonest(s, 10, faintFails+sec, townLastCall)
		s.After(faintFails+9*sec, func() { s.Leader(leaf).Kill() })
		expectSavedAfterTheOutage(t, s)
	}
}

// One voter is heard after the answers, and before any dial is seen to fail. She cannot make up for four.
func TestAVoterOnAnotherNetworkMakesNoAnswersFinal(t *testing.T) {
	t.Parallel()
	s, _ := rushEndingWith(t, 4)
	filterVoters(s, faintFails, 0, arriving(s, faintFails+8*sec, 20*time.Millisecond))
	addHonest(s, 10, faintFails+sec, townLastCall)
	expectSavedAfterTheOutage(t, s)
}

// A carrier with one address for all its voters fails, and the home lines answer.
func TestACarrierOfAnySizeIsMissedByItsSilence(t *testing.T) {
	t.Parallel()
	for _, onCarrier := range []int{1, 3, 24} {
		t.Run(fmt.Sprint(onCarrier, " of 30"), func(t *testing.T) {
			s, _ := rushEndingWith(t, 1)
			homes := slices.Concat(s.Voters[onCarrier:30], s.Fillers)
			addHonest(s, 10, faintFails+sec, townLastCall)
			s.ShareAddress(numbersOf(slices.Concat(s.Voters[:onCarrier], s.Voters[30:])...)...)
			cutVoters(s, faintFails, mended, homes...)
			expectSavedAfterTheOutage(t, s)
		})
	}
}

// A minute after last call every punctual voter who stays has dialled again.
func TestLaterDialsAndFailoversBringNoDoubtBack(t *testing.T) {
	t.Parallel()
	s, last := rushEndingWith(t, 1)
	loseGoodbyes(s, last...)
	for i := range 20 {
		s.After(townLastCall+time.Duration(70+i)*sec, s.Offices[leaf][i%3].FailDial)
	}
	s.After(townLastCall+2*time.Minute, func() { s.Leader(leaf).Kill() })
	expectCleanAndOnTime(t, s)
}

// Nobody is connected when the filter begins, and the dials of those who come later leave no gap.
// To the doors they are just like connections that a scanner of ports or a health check leaves idle.
func TestDialsThatSayNothingMarkTheSeal(t *testing.T) {
	t.Parallel()
	known.Bug(t, "outage-without-a-trace", "10 punctual voters are lost under a seal with no mark")
	s, _ := rushEndingWith(t, 0)
	filterVoters(s, faintFails, 0)
	addHonest(s, 10, faintFails+sec, townLastCall)
	expectNoHiddenLoss(t, s)
}

// A rush goes on until last call. Its voters' only network begins to filter a few seconds before, and the leader may fail meanwhile.
func TestFilteredEvenings(t *testing.T) {
	t.Parallel()
	closeSeeds.Each(t, func(t *testing.T, seed uint64) {
		s, r := townByDefault(t, seed, shortPatience), rand.New(rand.NewPCG(seed, 10))
		fails := s.Between(townLastCall-5*sec, townLastCall-2*sec)
		addHonest(s, 50, townLastCall-10*sec, townLastCall)
		arriving(s, fails-180*time.Millisecond, 100*time.Millisecond)
		filterVoters(s, fails, oneOf(r, 0, 0, 536, 1160))
		if r.IntN(2) == 0 {
			s.After(fails+s.Between(6*sec, 20*sec), func() { s.Leader(leaf).Kill() })
		}
		expectNoHiddenLoss(t, s)
	})
}
