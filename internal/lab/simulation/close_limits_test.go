package simulation_test

// This file has what holds in the runs that no office can tell apart. journal/two-runs.md has those runs.

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/long"
	"referendum/internal/lab/simulation"
	"referendum/internal/shutting"
	"referendum/internal/timing"
)

const defaultCloses = townLastCall + defaultLastCall

// cutOffUnseen has a town with the default times lose its voters' network while nobody is connected. Forty begin in time.
func cutOffUnseen(t *testing.T, fails, mended time.Duration) *simulation.Simulation {
	s := townCalling(t, defaultLastCall)
	s.FillPool(leaf, 0, sec)
	addHonest(s, 40, fails, townLastCall)
	cutVoters(s, fails, mended)
	s.Pass(mended)
	return s
}

// The longest way back of a small office is 19 s, and 26 s on a slow line.
func TestAnUnseenOutageThatEndsAWayBackBeforeTheClosingTimeLosesNobody(t *testing.T) {
	t.Parallel()
	for _, mended := range []time.Duration{townLastCall + 3*sec, townLastCall + 5*time.Minute, defaultCloses - 26*sec} {
		s := cutOffUnseen(t, townLastCall-8*sec, mended)
		s.Pass(defaultCloses - mended)
		expectSaved(t, s, s.Voters)
		expectClosedBy(t, s, 0, defaultCloses+2*sec)
	}
}

func TestAnUnseenOutageUntilTheCloseShowsInTheNoticesAndTheSeal(t *testing.T) {
	t.Parallel()
	const fails = townLastCall - 8*sec
	s := cutOffUnseen(t, fails, defaultCloses+3*sec)
	expectAccountedFor(t, s, s.Voters)
	if heard := s.Seal(leaf, 0).Evening.LastVoter; heard.IsZero() || heard.Sub(federationtest.Opens) > fails {
		t.Errorf("the seal says that its last voter was heard at %v", heard)
	}
}

// liarsAt adds some who come within a second of a time, and say that they began just before last call.
func liarsAt(s *simulation.Simulation, n int, at time.Duration) []*simulation.Voter {
	liars, wrap := slices.Clone(addHonest(s, n, at, at+sec)), s.WrapSession
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if slices.Contains(liars, v) {
			return boaster(session, at-townLastCall+2*sec)
		}
		if wrap != nil {
			return wrap(v, session)
		}
		return session
	}
	return liars
}

// It is TestALiarAtAnEmptyOfficeEarnsOneWayBack with the default times.
func TestByDefaultNoWordKeepsACalmOfficeOpenForLiars(t *testing.T) {
	t.Parallel()
	for _, n := range []int{1, 19} {
		s := townCalling(t, defaultLastCall)
		s.FillPool(leaf, 0, sec)
		liarsAt(s, n, defaultCloses-3*sec)
		late := liarsAt(s, 40, defaultCloses+2*sec)
		s.Pass(defaultCloses)
		finishVote(t, s)
		expectNoneSaved(t, late)
		expectClosedBy(t, s, 0, defaultCloses+2*sec)
	}
}

// The office is down from before last call until after the closing time. Three liars or more also
// pass for the first who are back from an outage of their own network, and so earn a second way back.
func TestLiarsVoteOnlyInAWayBackThatTheSealExplains(t *testing.T) {
	t.Parallel()
	const mended = defaultCloses + 5*sec
	for n, shuts := range map[int]time.Duration{2: mended + 30*sec, 19: mended + 40*sec} {
		s := townCalling(t, defaultLastCall)
		s.FillPool(leaf, 0, sec)
		failOffice(s, "kill", townLastCall-2*sec, mended)
		early, late := liarsAt(s, n, mended+10*sec), liarsAt(s, 40, shuts)
		if s.Pass(mended + 15*sec); s.Seal(leaf, 0) != nil {
			t.Error("the count was out while the doors were open")
		}
		expectSaved(t, s, early)
		expectNoneSaved(t, late)
		expectClosedBy(t, s, 0, shuts)
		list := s.Seal(leaf, 0).Evening.Since(federationtest.Opens)
		if down := list.Last(timing.Office{Replicas: 3}, shutting.Down); down.From > townLastCall || down.To < mended {
			t.Errorf("the seal lists %v", list)
		}
	}
}

// expectLiarsBounded ends a vote whose doors stay open for some liars. The seal must list the interruption
// that explains it, the office must have closed by some time, and more liars who come then must be refused.
func expectLiarsBounded(t *testing.T, s *simulation.Simulation, liars []*simulation.Voter, cause shutting.Cause, shuts time.Duration) {
	t.Helper()
	if s.Pass(shuts - s.Now()); s.Seal(leaf, 0) == nil {
		s.Pass(sec) // a seal has its time to the second
	}
	late := slices.Clone(addHonest(s, 40, 0, sec))
	wrap := s.WrapSession
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if slices.Contains(late, v) {
			return boaster(session, s.Now()-townLastCall+2*sec)
		}
		return wrap(v, session)
	}
	expectSaved(t, s, liars)
	expectNoneSaved(t, late)
	expectClosedBy(t, s, 0, shuts)
	list := s.Seal(leaf, 0).Evening.Since(federationtest.Opens)
	if last := list.Last(timing.Office{Replicas: 3}, cause); last.From > townLastCall || last.To < townLastCall-5*sec {
		t.Errorf("the seal lists %v", list)
	}
}

// An office that was down at last call, or whose voters may still be backing off from that, has only their word for when they began.
// A latecomer who lies sends the very bytes of one of those whom TestVotersWhoBeganInAnOutageAreServed wants served.
func TestAnOutageOverLastCallLetsLiarsInForOneWayBack(t *testing.T) {
	t.Parallel()
	// After the first outage the liars come so late that they pass for the first who are back from another.
	for ends, shuts := range map[time.Duration]time.Duration{townLastCall - 4*sec: townCloses + 23*sec, townCloses + sec: townCloses + 26*sec} {
		s := newTown(t, 1, 200, townCloses)
		liars := lateLiars(s)
		failOffice(s, "kill", ends-10*sec, ends)
		expectLiarsBounded(t, s, liars, shutting.Down, shuts)
	}
}

// Nobody is in line, so the office gets just what it gets if the voters' network fails from before last call until the first liar.
func TestALiarAtAnEmptyOfficeEarnsOneWayBack(t *testing.T) {
	t.Parallel()
	const comes = townCloses - 2*sec
	s := newTown(t, 1, 200, townCloses)
	expectLiarsBounded(t, s, lateLiars(s, arriving(s, comes, 20*time.Millisecond)), shutting.Reported, comes+26*sec)
}

// Voters get through all the time. One says just before the closing time that he could not, and others lie after it.
// TestOneStragglerShowsAnOutageThatAFailoverHid wants those served who are behind an honest voter who says so.
func TestALiarAfterAFailoverEarnsOneWayBack(t *testing.T) {
	t.Parallel()
	for _, before := range []time.Duration{8 * sec, 40 * sec} {
		t.Run(fmt.Sprint("last call of ", before), func(t *testing.T) {
			s, closes := townCalling(t, before), townLastCall+before
			addHonest(s, 6*int(before/sec+9), townLastCall-10*sec, closes-sec)
			first := arriving(s, closes-sec/2, 20*time.Millisecond)
			liars := slices.Clone(addHonest(s, 10, closes+10*sec, closes+11*sec))
			s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
				if v == first || slices.Contains(liars, v) {
					return boaster(session, before+15*sec)
				}
				return session
			}
			failOver(s, townLastCall-sec/2)
			expectLiarsBounded(t, s, liars, shutting.Reported, closes+18*sec)
		})
	}
}

// Liars have held up each of these closes. The excuses of the oracle bound that wait.
func TestLiarsHoldUpACloseForOneWayBackAfterTheLast(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{159, 283, 347, 350, 387} {
		closeBothWays(t, seed, drawSetting(seed, false))
	}
	for _, seed := range []uint64{159, 892, 1262, 1845, 2006641} {
		closeBothWays(t, seed, drawVillage(seed))
	}
	closeBothWays(t, 36, drawSetting(36, true))
}

// The excuses would let those closes grow later by many seconds. Without them, each has only so much wrong with it.
func TestLiarsHoldUpThoseClosesNoLongerThanTheyDid(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const under40s = `closed-late=([\d.]+m|[1-3]?\d(\.\d+)?)s$`
	for _, c := range []struct {
		draw    func(seed uint64) setting
		seeds   []uint64
		allowed string
	}{
		{func(seed uint64) setting { return drawSetting(seed, false) }, []uint64{142}, `q1:latecomer-served=([12]?\d|30)\(|closed-late=1?\d\.\d+s$`},
		{func(seed uint64) setting { return drawSetting(seed, false) }, []uint64{159, 283, 347, 350, 387}, under40s},
		{drawVillage, []uint64{892, 1262, 1845}, under40s},
		{drawVillage, []uint64{159}, under40s + "|falsely-cut-short"},
		{drawVillage, []uint64{2006641}, `closed-late=[0-4]\.\d+s$`},
	} {
		allowed := regexp.MustCompile(c.allowed)
		for _, seed := range c.seeds {
			x := c.draw(seed)
			x.Unexcused = true
			for _, x.Stay = range []bool{false, true} {
				if breaches := slices.DeleteFunc(newEvening(t, seed, x).play(), allowed.MatchString); len(breaches) > 0 {
					t.Errorf("seed %d, with the faults %v: %s", seed, x.Faults, breaches)
				}
			}
		}
	}
}

// The leader fails before it has noticed that, or after.
func TestAFailoverDoesNotForgetTwoWhoAreCutOff(t *testing.T) {
	t.Parallel()
	const fails, mended = townLastCall - 4*sec, townCloses + 50*sec
	for _, failover := range []time.Duration{fails + 2*sec, fails + 8*sec} {
		s := newTown(t, 1, 200, townCloses)
		addHonest(s, 2, fails-3*sec, fails-2*sec)
		addHonest(s, 45, fails, townLastCall)
		cutVoters(s, fails, mended)
		failOver(s, failover)
		s.Pass(mended)
		expectSaved(t, s, s.Voters)
	}
}

// Five join between two pulses, and the network and the leader fail before the second.
func TestAFailoverDoesNotForgetThoseWhoJoinedSinceThePulse(t *testing.T) {
	t.Parallel()
	const comes, mended = townLastCall - 5*sec, townCloses + 50*sec
	const fails = comes + 400*time.Millisecond
	s := newTown(t, 1, 200, townCloses)
	arriving(s, comes-100*time.Millisecond, 20*time.Millisecond) // the first voter after a lull causes a pulse
	for range 5 {
		arriving(s, comes, 150*time.Millisecond)
	}
	addHonest(s, 45, fails, townLastCall)
	cutVoters(s, fails, mended)
	failOver(s, fails+200*time.Millisecond)
	s.Pass(mended)
	expectSaved(t, s, s.Voters)
}
