package simulation_test

// This file has voters on the slowest line who begin just before last call.

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

// pastASilentReplica is when a town closes that has one.
const pastASilentReplica = townLastCall + timing.SlowSecondDial + timing.SlowJoin

func TestAShortLastCallShutsOutNoSlowLine(t *testing.T) {
	t.Parallel()
	for _, lastCall := range []time.Duration{sec, 2 * sec} {
		mixing := townMixing
		mixing.LastCall = lastCall
		s := townMixedBy(t, 1, 200, mixing, hours{0, townLastCall + lastCall})
		s.FillPool(leaf, 0, sec)
		arriving(s, townLastCall-sec/20, slowLine)
		expectSaved(t, s, s.Voters)
	}
}

// afterSearching is the rest of a visit that began some time before.
func afterSearching(session simulation.Session, search time.Duration) simulation.Session {
	return edited{session, func(e *voter.Effect) {
		if kind, body := protocol.Split(e.Data); kind == protocol.KindJoin && e.Action != voter.Save {
			join := must.Get(protocol.ParseJoin(body))
			join.Waited += search
			e.Data = join.Frame()
		}
	}}
}

// She began before last call, and her first door failed as it sent her the keys. The visit here is her search for another.
func TestOneFailingFollowerCostsNoSlowVoterHerVote(t *testing.T) {
	t.Parallel()
	const firstDial = timing.SlowDialTime + 2*slowLine
	for name, fault := range outages {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			s.FillPool(leaf, 0, sec)
			first := s.Offices[leaf][0] // which follows once it has restarted
			s.After(2*sec, func() { s.After(2*sec, outages["kill"](first)) })
			s.After(townLastCall+timing.SlowDialTime, func() { s.After(30*sec, fault(first)) })
			s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
				return afterSearching(session, firstDial+sec)
			}
			arriving(s, townLastCall+firstDial+sec, slowLine)
			s.Pass(townCloses + 30*sec)
			expectSaved(t, s, s.Voters)
		})
	}
}

// A program that first asks for the keys joins one round trip later.
func TestASlowVoterWhoAsksForTheKeysShowsNoOutage(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	s.FillPool(leaf, 0, sec)
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return boaster(session, slowLine)
	}
	arriving(s, townLastCall-sec, slowLine)
	if expectSaved(t, s, s.Voters); closedAfter(s, townCloses) > 0 {
		t.Errorf("the office closed %v late", closedAfter(s, townCloses))
	}
}

// Her way in has taken a little longer than her round trip explains, but by less than one more.
func TestASlowVoterWhoseWayInVariesHasNoSealMarked(t *testing.T) {
	t.Parallel()
	for _, more := range []time.Duration{slowLine * 5 / 4, slowLine * 3 / 2, slowLine * 7 / 4} {
		s := newTown(t, 1, 200, townCloses)
		s.FillPool(leaf, 0, sec)
		s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
			return boaster(session, more)
		}
		arriving(s, townLastCall-sec, slowLine)
		if expectSaved(t, s, s.Voters); s.Seal(leaf, 0).IsMarked() {
			t.Errorf("a way in that took %v longer has had the seal marked", more)
		}
	}
}

// She began before last call, with the frozen manifest. The visit here is what follows once she has learnt a server's new key.
func TestAnAmendmentCostsNoSlowVoterHerVote(t *testing.T) {
	t.Parallel()
	const learning = 12 * sec
	v := newAmendedTown(t, townMixing.Overtime)
	v.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return afterSearching(session, learning)
	}
	arriving(v.Simulation, townLastCall-sec/10+learning, slowLine)
	expectSaved(t, v.Simulation, v.Voters)
}

func TestAnAmendmentMarksNoSealUnderAShortOvertime(t *testing.T) {
	t.Parallel()
	v := newAmendedTown(t, 6*sec)
	if expectSaved(t, v.Simulation, v.Voters); v.Seal(leaf, 0).IsMarked() {
		t.Errorf("the seal says %+v", v.Seal(leaf, 0).Tally)
	}
}

func newAmendedTown(t *testing.T, overtime time.Duration) amendedVote {
	mixing := townMixing
	mixing.Overtime = overtime
	v := newAmendedVote(t, 1, federationtest.New(federationtest.Spec{
		Seed: 1, Mixing: mixing, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 200}, {ID: "P"}},
		Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0)},
	}))
	v.FillPool(leaf, 0, sec)
	v.After(3*sec, func() { v.amend(v.Offices[leaf][1]) })
	return v
}
