package simulation_test

// This file has what holds in the runs that no office can tell apart. journal/two-runs.md has those runs.

import (
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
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

// It is TestLiarsCannotFeignAnOutageAtAnEmptyOffice with the default times.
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
