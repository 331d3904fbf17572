package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// With that docket, an auditor convicts a leader that has a shorter log sealed.
func TestAFollowerKeepsTheDocketThatItHelpedToMake(t *testing.T) {
	t.Parallel()
	s := newPoolVote(t)
	s.Pass(4 * time.Second)
	leader := s.Leader(leaf)
	followers := slices.DeleteFunc(slices.Clone(s.Offices[leaf]), func(m *world.Machine) bool { return m == leader })
	proves := func(m *world.Machine) bool {
		return slices.ContainsFunc(simulation.NodeOn(m).Signed(0), func(signed federation.Statement) bool {
			return record.PromisedBy(signed.Body, 0) == poolVoters && s.Manifest.CheckMajority(record.PurposeDocket, signed, nil) == nil
		})
	}
	if slices.ContainsFunc(followers, proves) {
		t.Error("a docket is shown while voters come")
	}
	each(s.Offices[leaf], (*world.Machine).CutPower)
	each(followers, (*world.Machine).Start)
	passUntil(s, heldCloses+time.Second)
	if !slices.ContainsFunc(followers, proves) {
		t.Error("no follower shows the last docket")
	}
}

// After a restart her docket is in no replica's memory, and neither are the deposits that the close mixes.
func TestALodgerWhoReturnsAfterARestartGetsHerReceiptFromTheDisk(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor)
	v := arriving(s, townLastCall-10*sec, 20*time.Millisecond)
	s.Pass(v.Arrives)
	awaitEvent(t, s, framed(world.FrameIn, protocol.KindLodgements))
	v.Returns = 8 * sec
	v.Vanish()
	s.Pass(3 * sec) // in which the effects are written
	each(s.Offices[leaf], (*world.Machine).Kill)
	each(s.Offices[leaf], (*world.Machine).Start)
	expectSaved(t, s, s.Voters)
}

// The other replicas may have a new leader, which may have withdrawn the ballot.
func TestALeaderThatIsCutOffCallsNoBallotHeld(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	var voters []*simulation.Voter
	for range 9 {
		v, left := arriving(s, 3*sec, 20*time.Millisecond), false
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Lodging && !left {
				left, v.Returns = true, 8*sec-s.Now()
				s.After(15*time.Millisecond, v.Vanish)
			}
		}
		voters = append(voters, v)
	}
	passUntil(s, 8*sec-50*time.Millisecond)
	times := timeStages(s, voters...)
	var mends []func()
	leader := s.Leader(leaf)
	for _, m := range s.Offices[leaf] {
		if m != leader {
			mends = append(mends, s.Cut(leader, m), s.Cut(m, leader))
		}
	}
	s.Pass(500 * time.Millisecond)
	for i, v := range voters {
		if at := times[v][voter.Pooled]; at != 0 {
			t.Errorf("voter %d is told at %v that her ballot is held", i, at)
		}
	}
	for _, mend := range mends {
		mend()
	}
	s.Pass(10 * sec)
	for i, v := range voters {
		if times[v][voter.Pooled] == 0 {
			t.Errorf("voter %d is never told that her ballot is held", i)
		}
	}
}
