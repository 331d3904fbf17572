package simulation_test

// This file has closes in which a sign of an outage is false, each beside one in which the like is true.

import (
	"fmt"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
)

func failOver(s *simulation.Simulation, at time.Duration) {
	s.After(at, func() { s.After(2*sec, outages["kill"](s.Leader(leaf))) })
}

// townCalling returns one whose last call is so long before its closing time.
func townCalling(t *testing.T, before time.Duration) *simulation.Simulation {
	mixing := townMixing
	mixing.LastCall = before
	return townMixedBy(t, 1, 400, mixing, hours{0, townLastCall + before})
}

func expectClosedBy(t *testing.T, s *simulation.Simulation, referendum int, by time.Duration) {
	t.Helper()
	if late := s.Seal(leaf, referendum).Closed.Sub(federationtest.Opens) - by; late > 0 {
		t.Errorf("the office closed %v too late", late)
	}
}

// Latecomers on another network end the lull. Fewer than twenty were kept out, and only some are back by the closing time.
func TestOneStragglerShowsAnOutageThatAFailoverHid(t *testing.T) {
	t.Parallel()
	const fails, closes = townLastCall - 2*sec, townLastCall + 40*sec
	for _, latecomers := range []int{1, 12} {
		t.Run(fmt.Sprint(latecomers, " latecomers"), func(t *testing.T) {
			s := townCalling(t, closes-townLastCall)
			s.FillPool(leaf, 0, sec)
			addHonest(s, 18, fails, townLastCall)
			cutVoters(s, fails, closes-5*sec, addHonest(s, latecomers, closes-12*sec, closes-10*sec)...)
			failOver(s, fails+sec)
			s.Pass(closes)
			expectSaved(t, s, s.Voters)
		})
	}
}

// The first question closes as its last voters get their receipts, and its leader fails at once.
func TestANewLeaderMissesNobodyWhomAClosedQuestionServed(t *testing.T) {
	t.Parallel()
	const closes = townCloses + time.Minute
	mixing := townMixing
	mixing.LastCall = 5 * sec
	s := townMixedBy(t, 1, 200, mixing, hours{0, townLastCall + mixing.LastCall}, hours{0, closes})
	s.FillPool(leaf, 0, sec)
	for range 5 {
		delete(arriving(s, townLastCall-sec/10, slowLine).Choices, 1)
	}
	for s.Seal(leaf, 0) == nil {
		s.Pass(10 * time.Millisecond)
	}
	failOver(s, 0)
	s.Pass(closes - s.Now())
	expectSaved(t, s, s.Voters)
	expectClosedBy(t, s, 1, closes+2*sec)
	if s.Seal(leaf, 1).CutShort != 0 {
		t.Error("the seal says that the wait was cut short")
	}
}

// Three who were staying for the floor hang up, long before last call. Others get through afterwards.
func hangUpEarly(t *testing.T, others int, failover time.Duration) {
	const closes = 90 * sec
	s := newTown(t, 1, 200, closes)
	for _, v := range addHonest(s, 3, sec, 2*sec) {
		v.Silent = false
		s.After(20*sec, v.Quit)
	}
	for i := range others {
		arriving(s, 25*sec+time.Duration(i)*3*sec, 20*time.Millisecond).AsksLater = true
	}
	if failover != 0 {
		failOver(s, failover)
	}
	s.Pass(closes + longestDoubt)
	finishVote(t, s)
	expectClosedBy(t, s, 0, closes+2*sec)
}

func TestTwelveVotersOutweighThreeHangUps(t *testing.T) {
	t.Parallel()
	hangUpEarly(t, 12, 0)
}

func TestOldHangUpsLapse(t *testing.T) {
	t.Parallel()
	known.Bug(t, "lost-goodbyes-pass-for-a-blackout", `the office closed 1m30[.\d]*s too late`)
	hangUpEarly(t, 10, 0)
}

func TestAFailoverKeepsTheCountAgainstOldHangUps(t *testing.T) {
	t.Parallel()
	known.Bug(t, "lost-goodbyes-pass-for-a-blackout", `the office closed 1m30[.\d]*s too late`)
	hangUpEarly(t, 12, 42*sec)
}

// The office had heard everyone before its failover. The new leader's first voter is a latecomer whose dials were slow.
func TestANewLeadersFirstLullTakesNoHearingBack(t *testing.T) {
	t.Parallel()
	const closes = townLastCall + 90*sec
	s := townCalling(t, closes-townLastCall)
	addHonest(s, 40, townLastCall-3*sec, townLastCall+3*sec)
	last := arriving(s, closes-2*sec, 20*time.Millisecond)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v == last {
			return boaster(session, 3*sec)
		}
		return session
	}
	failOver(s, townLastCall+20*sec)
	s.Pass(closes)
	expectSaved(t, s, s.Voters)
	expectClosedBy(t, s, 0, closes+2*sec)
}

// The same failover falls into an unseen outage, which ends just before the closing time.
func TestAFailoverAfterTheHearingHidesNoOutage(t *testing.T) {
	t.Parallel()
	const fails, closes = townLastCall - 10*sec, townLastCall + 90*sec
	s := townCalling(t, closes-townLastCall)
	s.FillPool(leaf, 0, sec)
	addHonest(s, 18, fails, townLastCall)
	cutVoters(s, fails, closes-4*sec)
	failOver(s, townLastCall+20*sec)
	s.Pass(closes)
	expectSaved(t, s, s.Voters)
}

func TestVillagesThatMisreadASign(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]uint64{
		"dead connections seem to outlive a lull":         2000880,
		"a slow voter's last frame comes after last call": 3000084,
		"the power fails while served voters are missing": 3001133,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			closeBothWays(t, seed, drawVillage(seed))
		})
	}
}

// A proxy fails, and fewer than three of its voters have hung up by the close. So many also drop out on a calm evening.
func TestAVillageWaitsForAFewBehindAFailedProxy(t *testing.T) {
	t.Parallel()
	for seed, failure := range map[uint64]string{2005084: "[12]", 2006075: "1"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			known.Bug(t, "outage-without-a-trace", `breaches=\[q0:unserved=`+failure+`\(voter \d+\)\]`, `breaches=\[\]`)
			closeBothWays(t, seed, drawVillage(seed))
		})
	}
}

// Twenty-six come back over 18 s, as they would through a narrow link.
func TestAVillageClosesOnceItsStragglersCanBeBack(t *testing.T) {
	t.Parallel()
	closeBothWays(t, 2000435, drawVillage(2000435))
}

// The same close. The lull has shown when the outage ended, so one way back from then is enough.
func TestStragglersAddNoSecondWayBack(t *testing.T) {
	t.Parallel()
	e := newEvening(t, 2000435, drawVillage(2000435))
	e.play()
	expectClosedBy(t, e.Simulation, 0, e.outages[0].to+e.wayBack())
}

// Latecomers on another network get through all the time, so no lull shows when the outage has ended.
func TestStragglersAtABusyOfficeAddNoSecondWayBack(t *testing.T) {
	t.Parallel()
	known.Bug(t, "stragglers-pass-for-a-narrow-link", `the office closed \d+s too late`)
	for _, before := range []time.Duration{20 * sec, 18 * sec, 16 * sec, 14 * sec} { // it turns on where the voters are in their pauses
		mendBeforeTheClose(t, before)
	}
}

func mendBeforeTheClose(t *testing.T, before time.Duration) {
	const fails, closes = townLastCall - 2*sec, townLastCall + 60*sec
	mended := closes - before
	s := townCalling(t, closes-townLastCall)
	s.FillPool(leaf, 0, sec)
	addHonest(s, 40, fails, townLastCall)
	var elsewhere []*simulation.Voter
	for at := fails; at < closes-sec; at += sec {
		elsewhere = append(elsewhere, arriving(s, at, 20*time.Millisecond))
	}
	cutVoters(s, fails, mended, elsewhere...)
	s.Pass(closes)
	expectSaved(t, s, s.Voters)
	expectClosedBy(t, s, 0, mended+26*sec)
}

// A proxy fails under six who are staying for the floor, and keeps out thirty more until after the closing time.
// Two on another network get through meanwhile. They are too few to make up for the six, with a failover as without.
func TestAFailoverDropsNoDoubtOfAProxyThatHasFailedForSome(t *testing.T) {
	t.Parallel()
	const fails = townLastCall - 12*sec
	for _, failover := range []time.Duration{0, fails + 4*sec, fails + 8*sec} {
		t.Run(fmt.Sprint(failover), func(t *testing.T) {
			t.Parallel()
			s, cuts := newTown(t, 1, 200, townCloses), 0
			addHonest(s, 6, sec, 2*sec)
			addHonest(s, 30, fails+sec, townLastCall-sec)
			behindProxy := len(s.Voters)
			s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
				if v.Number < behindProxy {
					return newDeaf(session, &cuts)
				}
				return session
			}
			s.After(fails, func() { cuts = 1 })
			s.After(townCloses+10*sec, func() { cuts = 0 })
			for range 2 {
				arriving(s, max(failover, fails+4*sec)+2*sec, 20*time.Millisecond).AsksLater = true
			}
			if failover != 0 {
				failOver(s, failover)
			}
			s.Pass(townCloses + 10*sec)
			expectSaved(t, s, s.Voters)
		})
	}
}
