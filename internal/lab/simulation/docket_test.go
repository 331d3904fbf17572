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
