package simulation_test

// This file has tests that 0.9.0 passed, as they were. Each has a twin with the same faults, whose limit is the documented one and bounds the delay.

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
)

// Its twin is TestManyWhoLeaveCannotStrandThoseWhoWait.
func TestManyWhoLeaveHoldUpNoTotal(t *testing.T) {
	known.Bug(t, "lost-goodbyes-pass-for-a-blackout", "waited 45s for the seals")
	t.Parallel()
	s := newTown(t, 1, 100, time.Minute)
	voters := addHonest(s, 70, time.Second, 5*time.Second)
	for i := range 20 {
		p := pestAt(s, len(voters)+i)
		s.After(8*time.Second, func() { s.After(20*time.Second, p.dial().Close) })
	}
	expectSaved(t, s, voters)
}

// Its twin is TestAFewVotersCannotStrandThoseWhoWait.
func TestAFewVotersWhoHangUpHoldUpNoTotal(t *testing.T) {
	known.Bug(t, "lost-goodbyes-pass-for-a-blackout", "waited 45s for the seals")
	t.Parallel()
	for name, pests := range map[string]int{"control": 0, "six voters": 6} {
		t.Run(name, func(t *testing.T) {
			const closes = time.Minute
			s := newTown(t, 1, 80, closes)
			voters := addHonest(s, 64, time.Second, 30*time.Second)
			for i := range pests {
				p := pestAt(s, len(voters)+i)
				s.After(35*time.Second, func() { s.After(time.Second, p.dial().Close) })
			}
			finishVote(t, s)
			if left := slices.DeleteFunc(slices.Clone(voters), hasVoted); len(left) > 0 {
				expectRefusal(t, left[0], 0, protocol.Stranded)
				t.Errorf("%d of %d voters are stranded", len(left), len(voters))
			}
		})
	}
}

// Its twin is TestAnOfficeWaitsAWhileForVotersWhoseConnectionsWereClosed.
func TestAnOfficeSoonGivesUpVotersWhoseConnectionsWereClosed(t *testing.T) {
	known.Bug(t, "lost-goodbyes-pass-for-a-blackout", "the office is still open")
	t.Parallel()
	for returns, served := range map[time.Duration]int{25 * time.Second: 40, time.Hour: 0} {
		s := newTown(t, 1, 200, townCloses)
		s.FillPool(leaf, townLastCall-6*time.Second, townLastCall-5*time.Second)
		voters := addHonest(s, 40, townLastCall-5*time.Second, townLastCall-3*time.Second)
		s.Pass(townLastCall - time.Second)
		for _, v := range voters {
			v.Silent, v.Returns = false, returns
			v.Vanish()
		}
		if s.Pass(45 * time.Second); s.Seal(leaf, 0) == nil {
			t.Fatal("the office is still open")
		}
		expectSeal(t, s, 0, served, len(voters)-served)
	}
}

// Its twin is TestAQuickFailoverAtTheCloseCostsOneWayBack.
func TestAQuickFailoverAtTheCloseCostsTwoSeconds(t *testing.T) {
	known.Bug(t, "late-faults-delay-the-totals", "there is no seal yet")
	t.Parallel()
	for _, served := range []bool{true, false} {
		s := newTown(t, 1, 200, townCloses)
		fillPoolForLastCall(s)
		voters, resume := addLastCrowd(s), func() {}
		if !served {
			resume = stopRelays(s)
		}
		s.Pass(townCloses - 100*time.Millisecond)
		s.Leader(leaf).Kill()
		for _, v := range voters {
			v.Returns = time.Second
			v.Vanish()
		}
		resume()
		if s.Pass(2400 * time.Millisecond); served && s.Seal(leaf, 0) == nil {
			t.Error("there is no seal yet")
		}
		expectSaved(t, s, voters)
	}
}

// Its twin is TestANewLeaderJudgesASilenceThatTheLastCouldNot.
func TestANewLeaderClosesSoonAfterAPauseOfTheOthers(t *testing.T) {
	known.Bug(t, "late-faults-delay-the-totals", "the office closed 24s after")
	t.Parallel()
	const fails, mended = townLastCall - 4*time.Second, townCloses + 30*time.Second
	for _, uplink := range []bool{false, true} {
		s := newTown(t, 1, 200, townCloses)
		hall := addHonest(s, townMixing.Floor-2, time.Second, 2*time.Second)
		if addHonest(s, 2, fails, townLastCall); uplink {
			cutVoters(s, fails, mended, hall...)
			cutUplink(s, fails, mended)
		}
		s.Pass(fails)
		for _, m := range s.Offices[parent] {
			if !uplink {
				s.After(mended-fails, m.Pause())
			}
		}
		s.Pass(mended - fails)
		s.Leader(leaf).Kill()
		if expectSaved(t, s, s.Voters); !uplink && closedAfter(s, mended) > 8*time.Second {
			t.Errorf("the office closed %v after the others were back", closedAfter(s, mended))
		}
	}
}

// Its twin is TestAFollowerWithASlowClockHoldsUpNoClose.
func TestADeadReplicaBesideASlowClockHoldsUpNoClose(t *testing.T) {
	known.Bug(t, "late-faults-delay-the-totals", "3 s after the close the seal is <nil>")
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	s.Run(5 * time.Second)
	s.Offices[leaf][1].Skew = -time.Hour
	s.Offices[leaf][2].Kill()
	s.Run(townCloses - s.Now() + 3*time.Second)
	if alarm := simulation.NodeOn(s.Offices[leaf][1]).Status().Alarm; s.Seal(leaf, 0) == nil || alarm != "" {
		t.Errorf("3 s after the close the seal is %v, and the alarm %q", s.Seal(leaf, 0), alarm)
	}
	expectSaved(t, s, voters)
}

// Its twin is TestWithAllRelaysDeadForGoodEveryVoterIsServed.
func TestDeadRelaysHoldUpNoSeal(t *testing.T) {
	known.Bug(t, "late-faults-delay-the-totals", "waited 1m15s for the seal")
	t.Parallel()
	spec := federationtest.Spec{Seed: 1, Replicas: 3, Mixing: townMixing, Referenda: []federation.DraftReferendum{hours{0, townCloses}.referendum(0)}}
	for _, id := range []string{"M", "N1", "N2", "N3", "N4"} {
		spec.Offices = append(spec.Offices, federationtest.Office{ID: id, Parent: "P", Voters: 200})
	}
	spec.Offices = append(spec.Offices, federationtest.Office{ID: "P"})
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	fillPoolForLastCall(s)
	voters := addLastCrowd(s)
	s.Pass(time.Second)
	each(relaysOf(s), (*world.Machine).Kill)
	if err := s.Await("the seal", townCloses+patience, func() bool { return s.Seal(leaf, 0) != nil }); err != nil {
		t.Fatal(err)
	}
	each(relaysOf(s), (*world.Machine).Start) // for their own offices' seals
	expectSaved(t, s, voters)
}
