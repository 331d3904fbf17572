package simulation_test

// This file has outages of the voters' network, with voters who leave once their ballots are held, as the page's do.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

func leaveWhenHeld(s *simulation.Simulation) {
	for _, v := range s.Voters {
		v.AsksLater = true
	}
}

// cutOffAfterFive has five come just before the network fails, and 45 begin while it is down.
func cutOffAfterFive(s *simulation.Simulation, mended time.Duration) {
	const fails = townLastCall - 4*sec
	addHonest(s, 5, fails-3*sec, fails-sec)
	addHonest(s, 45, fails, townLastCall)
	leaveWhenHeld(s)
	cutVoters(s, fails, mended)
}

func TestVotersInLineShowABlackout(t *testing.T) {
	t.Parallel()
	const fails, mended = townLastCall - 4*sec, townCloses + 25*sec
	for _, failover := range []time.Duration{0, fails + sec, townCloses, mended + 3*sec} {
		s := newTown(t, 1, 200, townCloses)
		s.FillPool(leaf, fails-4*sec, fails-3*sec)
		if cutOffAfterFive(s, mended); failover != 0 {
			s.After(failover, func() { s.Leader(leaf).Kill() })
		}
		s.Pass(mended)
		expectSaved(t, s, s.Voters)
		expectSeal(t, s, 0, len(s.Voters), 0)
	}
}

func TestAnOfficeWhoseHeldVotersHaveLeftWaitsForTheirNetwork(t *testing.T) {
	known.Bug(t, "outage-without-a-trace", "50 of 50 voters have no receipt")
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	cutOffAfterFive(s, townCloses+3*sec)
	expectSaved(t, s, s.Voters)
}

// This is why the test above cannot pass at an office that closes on time, and refuses liars, when nothing is wrong.
func TestAnUnseenOutageGivesAnOfficeTheBytesOfACalmEvening(t *testing.T) {
	t.Parallel()
	inputs := func(calm bool) (all []string) {
		s := newTown(t, 1, 200, townCloses)
		s.Tap(func(e world.Event) {
			if e.Kind == world.Connected || e.Kind == world.FrameIn || e.Kind == world.Disconnected {
				all = append(all, fmt.Sprint(e.At, e.Kind, e.Machine, string(e.Body)))
			}
		})
		addHonest(s, 5, townLastCall-7*sec, townLastCall-5*sec)
		leaveWhenHeld(s)
		if s.Pass(townLastCall - 3*sec); !calm {
			cutVoters(s, 0, time.Minute)
			addHonest(s, 45, sec, 3*sec)
		}
		s.Pass(townCloses - s.Now())
		return all
	}
	if calm := inputs(true); len(calm) == 0 || !slices.Equal(calm, inputs(false)) {
		t.Error("the office can tell the two apart")
	}
}

func TestARestartMissesNoHeldVoterWhoHasLeft(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	addHonest(s, 5, sec, 2*sec)
	leaveWhenHeld(s)
	failOffice(s, "kill", 6*sec, 7*sec)
	finishVote(t, s)
	if expectSeal(t, s, 0, 0, 5); closedAfter(s, townCloses) > sec {
		t.Errorf("the office closed %v late", closedAfter(s, townCloses))
	}
}

// Two are cut off, which is only a weak sign. The network is back after about ten minutes, or after over eleven.
// A vote of manifest version 5 has the default with which it was frozen.
func TestAnOutageInDoubtIsMadeUpUnderTheDefaultPlan(t *testing.T) {
	t.Parallel()
	const mended = townLastCall + 10*time.Minute - 4*sec
	cutOffTwo(t, federation.LineageVersion-1, 10*time.Minute, mended)
	cutOffTwo(t, federation.Version, 10*time.Minute, mended)
	cutOffTwo(t, federation.Version, defaultLastCall, mended)
	cutOffTwo(t, federation.Version, defaultLastCall, mended+84*sec)
}

func cutOffTwo(t *testing.T, version int, lastCall, mended time.Duration) {
	const fails = townLastCall - 4*sec
	mixing := townMixing
	mixing.LastCall = lastCall
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(federationtest.Spec{
		Seed: 1, Version: version, Mixing: mixing, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 200}, {ID: "P"}},
		Referenda: []federation.DraftReferendum{hours{0, townLastCall + lastCall}.referendum(0)},
	})})
	s.FillPool(leaf, fails-4*sec, fails-3*sec)
	addHonest(s, 2, fails-3*sec, fails-sec)
	addHonest(s, 15, fails, townLastCall)
	leaveWhenHeld(s)
	cutVoters(s, fails, mended)
	s.Pass(mended)
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 0, len(s.Voters), 0)
}

// Three who stay for one question lose their signal. That question closes before the next opens.
func TestAnOldBlackoutHoldsNoLaterQuestionThatAVoterReaches(t *testing.T) {
	t.Parallel()
	const opens, closes = townCloses + time.Minute, townCloses + 2*time.Minute
	mixing := townMixing
	mixing.Overtime = 40 * sec
	s := townMixedBy(t, 1, 200, mixing, hours{0, townCloses}, hours{opens, closes})
	for _, v := range addHonest(s, 3, sec, 2*sec) {
		delete(v.Choices, 1)
		s.After(15*sec, v.Quit)
	}
	cutVoters(s, 10*sec, 20*sec)
	delete(arriving(s, opens+sec, 20*time.Millisecond).Choices, 0)
	s.Pass(closes)
	finishVote(t, s)
	expectSeal(t, s, 1, 0, 1)
}

// Their doors ask them for further joins, to be sure of their dates.
func TestSlowVotersAtLastCallLeaveNoMark(t *testing.T) {
	t.Parallel()
	const handshake = 3 * slowLine / 2 // which a real connection takes beyond a simulated one
	s := newTown(t, 1, 400, townCloses)
	addHonest(s, 150, townLastCall-12*sec, townLastCall+6*sec)
	for i := range 12 {
		arriving(s, townLastCall-3*sec+handshake+time.Duration(i)*sec/4, slowLine)
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v.RoundTrip != slowLine {
			return session
		}
		return edited{sideDoor(session, 1), func(effect *voter.Effect) {
			if kind, body := protocol.Split(effect.Data); kind == protocol.KindJoin && effect.Action != voter.Save {
				join, _ := protocol.ParseJoin(body)
				join.Waited += handshake
				effect.Data = join.Frame()
			}
		}}
	}
	leaveWhenHeld(s)
	expectSaved(t, s, s.Voters)
	expectSeal(t, s, 0, len(s.Voters), 0)
}

// The network is up for a moment, in which one voter of the second question gets through.
func TestABlackoutHoldsAQuestionThatOpensInIt(t *testing.T) {
	t.Parallel()
	const opens, lastCall, closes = townCloses + 10*sec, townLastCall + time.Minute, townCloses + time.Minute
	mixing := townMixing
	mixing.Overtime = 40 * sec
	s := townMixedBy(t, 1, 200, mixing, hours{0, townCloses}, hours{opens, closes})
	for _, v := range addHonest(s, 3, sec, 2*sec) {
		delete(v.Choices, 1)
		s.After(15*sec, v.Quit)
	}
	cutVoters(s, 10*sec, lastCall-8*sec)
	delete(arriving(s, lastCall-7*sec, 20*time.Millisecond).Choices, 0)
	cutVoters(s, lastCall-6*sec, closes+3*sec)
	punctual := addHonest(s, 35, lastCall-5*sec, lastCall-sec)
	for _, v := range punctual {
		delete(v.Choices, 0)
	}
	s.Pass(closes)
	expectSaved(t, s, punctual)
}
