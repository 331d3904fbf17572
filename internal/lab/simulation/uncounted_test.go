package simulation_test

// This file has offices that come to their hard stop while they still owe time, and what their seals then say.

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
)

const shortOvertime, shortHardStop = 30 * sec, townCloses + shortOvertime

func townWithShortOvertime(t *testing.T) *simulation.Simulation {
	mixing := villageMixing
	mixing.Overtime = shortOvertime
	return townMixedBy(t, 1, 200, mixing, hours{0, townCloses})
}

// failOffice strikes all of the town's replicas for a span of time.
func failOffice(s *simulation.Simulation, fault string, from, to time.Duration) {
	s.After(from, func() {
		for _, m := range s.Offices[leaf] {
			s.After(to-from, outages[fault](m))
		}
	})
}

// failRepeatedly begins each outage before the office has made up for the last. Its voters are all served after the first.
func failRepeatedly(t *testing.T, fault string, lastEnds time.Duration) *simulation.Simulation {
	s := townWithShortOvertime(t)
	addHonest(s, 20, townLastCall-6*sec, townLastCall)
	failOffice(s, fault, townLastCall-4*sec, townLastCall+sec)
	failOffice(s, fault, townLastCall+9*sec, townLastCall+13*sec)
	failOffice(s, fault, townLastCall+25*sec, lastEnds)
	s.Pass(lastEnds)
	expectSaved(t, s, s.Voters)
	return s
}

// The office cannot know that nobody is outside. What its seal states as facts must be true.
func TestRepeatedOutagesThatKeepNobodyOutAreListed(t *testing.T) {
	t.Parallel()
	s := failRepeatedly(t, "kill", shortHardStop-9*sec)
	if seal := s.Seal(leaf, 0); seal.Saved() != uint64(len(s.Voters)) || seal.NotServed != 0 {
		t.Errorf("the seal is %+v", seal.Seal)
	}
	expectDown(t, s, 2*sec, outage{from: townLastCall - 4*sec, to: shortHardStop - 9*sec})
}

// A voter who pauses for longer could have missed each gap, and the office cannot know that there is none.
func TestAnOfficeThatNeverMakesUpForRepeatedOutagesSaysSo(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause"} {
		for _, lastEnds := range []time.Duration{shortHardStop - 9*sec, shortHardStop - sec, shortHardStop + 5*sec} {
			t.Run(fmt.Sprint(fault, " until ", lastEnds), func(t *testing.T) {
				s := failRepeatedly(t, fault, lastEnds)
				if seal := s.Seal(leaf, 0); seal.NotServed != 0 || seal.Uncounted != 180 {
					t.Errorf("the seal is %+v", seal.Seal)
				}
				if closedAfter(s, shortHardStop) < 0 {
					t.Error("the office had made up its time before the hard stop")
				}
			})
		}
	}
}

// The office is back well before its hard stop, but a voter who has paused for long gets in only just before it.
func TestAnOfficeWhoseVotersAreStillComingBackSaysThatItCouldNotCount(t *testing.T) {
	t.Parallel()
	s := townWithShortOvertime(t)
	s.FillPool(leaf, 0, sec)
	arriving(s, shortHardStop-2*sec, 20*time.Millisecond)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return boaster(session, v.Arrives-townLastCall+sec)
	}
	failOffice(s, "pause", townLastCall-4*sec, shortHardStop-12*sec)
	s.Pass(shortHardStop)
	if expectSaved(t, s, s.Voters); s.Seal(leaf, 0).Uncounted == 0 {
		t.Error("the seal does not say that the office could not count")
	}
}

// The same, but that voter is back only just after it. The office has by then served for 12 s, and nobody has come.
func TestAnOfficeToWhichNobodyHasComeBackYetSaysThatItCouldNotCount(t *testing.T) {
	t.Parallel()
	s := townWithShortOvertime(t)
	s.FillPool(leaf, 0, sec)
	punctual := arriving(s, shortHardStop+sec, 20*time.Millisecond)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		return boaster(session, v.Arrives-townLastCall+sec)
	}
	failOffice(s, "pause", townLastCall-4*sec, shortHardStop-12*sec)
	s.Pass(shortHardStop)
	if finishVote(t, s); s.Seal(leaf, 0).Uncounted == 0 {
		t.Error("the seal does not say that the office could not count")
	}
	expectRefusal(t, punctual, 0, protocol.HardStop)
}

// Their packets stop, and they stay away. The office is well, and one more comes just before its hard stop.
func TestVotersCannotHaveARollCalledUncounted(t *testing.T) {
	t.Parallel()
	const stop = townLastCall - 4*sec
	for _, n := range []int{3, villageFloor - 2} {
		s := townWithShortOvertime(t)
		for _, v := range addHonest(s, n, stop-3*sec, stop-sec) {
			s.After(townCloses, v.Quit)
		}
		arriving(s, shortHardStop-2*sec, 20*time.Millisecond)
		s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
			return boaster(session, max(v.Arrives-stop, 0))
		}
		cutVoters(s, stop, townCloses+sec)
		s.Pass(shortHardStop)
		finishVote(t, s)
		expectCutShort(t, s, 0, 0, n+1)
	}
}

// feignBlackout has some voters stop their packets and stay away. The network is well, and nobody else comes.
// The office gets just what it gets when their network stays down.
func feignBlackout(t *testing.T, s *simulation.Simulation, n int) {
	const stop = townLastCall - 4*sec
	for _, v := range addHonest(s, n, stop-3*sec, stop-sec) {
		s.After(townCloses, v.Quit)
	}
	cutVoters(s, stop, townCloses+sec)
	s.Pass(shortHardStop)
	finishVote(t, s)
}

func TestVotersCannotHaveTheRollOfAnIdleOfficeCalledUncounted(t *testing.T) {
	t.Parallel()
	for _, n := range []int{3, 4, 5, villageFloor - 1} {
		s := townWithShortOvertime(t)
		feignBlackout(t, s, n)
		expectCutShort(t, s, 0, 0, n)
	}
}

func TestTwentyVotersCannotHaveARollCalledUncounted(t *testing.T) {
	t.Parallel()
	known.Bug(t, "three-voters-feign-a-blackout", "180 are uncounted")
	mixing := townMixing // whose floor they do not reach
	mixing.Overtime = shortOvertime
	s := townMixedBy(t, 1, 200, mixing, hours{0, townCloses})
	feignBlackout(t, s, 20)
	if seal := s.Seal(leaf, 0); seal.Uncounted != 0 {
		t.Errorf("%d are uncounted", seal.Uncounted)
	}
}

// Some are connected when their network fails, and 40 more begin while it is down.
func TestABlackoutUntilTheHardStopShowsInTheSeal(t *testing.T) {
	t.Parallel()
	const fails, never = townLastCall - 4*sec, shortHardStop + 5*sec
	for name, c := range map[string]struct {
		cutOff                      int
		mended, elsewhere, failover time.Duration
	}{
		"a failover":                           {5, never, 0, townCloses + 10*sec},
		"a failover at the hard stop":          {5, never, 0, shortHardStop - sec},
		"one gets through before last call":    {5, never, townLastCall - sec, 0},
		"few, and one gets through later":      {3, never, townCloses, 0},
		"many, and one gets through later":     {villageFloor, never, townCloses, 0},
		"the same under the next leader":       {villageFloor, never, townCloses + 15*sec, townCloses},
		"it ends too late for all to get back": {10, shortHardStop - 3*sec, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			mixing := townMixing
			mixing.Overtime = shortOvertime
			s := townMixedBy(t, 1, 200, mixing, hours{0, townCloses})
			if c.elsewhere != 0 {
				arriving(s, c.elsewhere, 20*time.Millisecond)
			}
			if cutVoters(s, fails, c.mended, s.Voters...); c.failover != 0 {
				s.After(c.failover, func() { s.Leader(leaf).Kill() })
			}
			addHonest(s, c.cutOff, fails-3*sec, fails-sec)
			addHonest(s, 40, fails, townLastCall)
			s.Pass(never)
			finishVote(t, s)
			knows := c.cutOff >= villageFloor || c.failover > shortHardStop-2*sec
			if seal := s.Seal(leaf, 0); (seal.Uncounted > 0) != knows || (seal.CutShort > 0) == knows {
				t.Errorf("the seal has %d uncounted, and %d cut short", seal.Uncounted, seal.CutShort)
			}
		})
	}
}

// One voter on another network gets through between the last calls of two questions.
func TestABlackoutShowsInTheSealOfALaterQuestion(t *testing.T) {
	t.Parallel()
	const fails, later = townLastCall - 4*sec, 15 * sec
	mixing := villageMixing
	mixing.Overtime = shortOvertime
	s := townMixedBy(t, 1, 200, mixing, hours{0, townCloses}, hours{0, townCloses + later})
	cutVoters(s, fails, shortHardStop+later+5*sec, arriving(s, townCloses, 20*time.Millisecond))
	s.Voters[0].LeavesHeld = true
	addHonest(s, 5, fails-3*sec, fails-sec)
	s.Pass(shortHardStop + later)
	finishVote(t, s)
	expectCutShort(t, s, 0, 0, 5)
	expectCutShort(t, s, 1, 0, 6)
}
