package simulation_test

// This file has what a replica's stop in good order costs its voters.

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/office"
	"referendum/voter"
)

// stopInGoodOrder does what the server does on SIGTERM.
func stopInGoodOrder(t *testing.T, s *simulation.Simulation, m *world.Machine) {
	t.Helper()
	node, began := m.Program().(*office.Node), s.Now()
	for done := false; ; s.Pass(20 * time.Millisecond) {
		if m.Turn(func() { done = node.Leave() }); done {
			break
		}
		if s.Now()-began > 1500*time.Millisecond {
			t.Fatal("the replica still has ballots in hand")
		}
	}
	m.Turn(node.SendVotersOn)
	m.Stop()
}

func TestAReplicaThatIsStoppedFinishesItsRun(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{true, false} {
		s := newVillage(t)
		voters, invitations := addOneBatch(s), 0
		for _, v := range voters {
			v.RoundTrip = 100 * time.Millisecond
			v.Watch = func(_ *simulation.Voter, p voter.Progress) {
				if p.Stage == voter.Invited {
					invitations++
				}
			}
		}
		first := s.Offices[leaf][0] // which voters try first
		if !leads {
			handOverEarly(t, s)
		}
		for invitations == 0 && s.Now() < townCloses {
			s.Pass(time.Millisecond)
		}
		stopInGoodOrder(t, s, first)
		expectSaved(t, s, voters)
		expectSeal(t, s, 0, len(s.Voters), 0)
		if expectLodged(t, s, 0, villageFloor); invitations != len(voters) {
			t.Errorf("leading %v: %d voters had %d invitations", leads, len(voters), invitations)
		}
	}
}

// handOverEarly makes a follower of replica 0 before any voter comes.
func handOverEarly(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	passUntil(s, sec)
	stopInGoodOrder(t, s, s.Offices[leaf][0])
	s.Pass(sec / 4)
	s.Offices[leaf][0].Start()
}

func TestVotersWhoAreSentOnKeepThePatienceThatTheyHaveSpent(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{true, false} {
		s := newVillage(t, hours{0, 3 * time.Minute})
		addFirstLodgers(s, villageFloor)
		voters := addHonest(s, villageMixing.Batch-5, 3*sec, 4*sec)
		times := timeStages(s, voters...)
		if !leads {
			handOverEarly(t, s)
		}
		passUntil(s, 11*sec)
		stopInGoodOrder(t, s, s.Offices[leaf][0])
		expectSaved(t, s, voters)
		times.expectWithin(t, voters[0], voter.Invited, 12*sec, 3*sec)
	}
}

// Eight voters happen to come within a second, at a village that has one a second.
func TestTheNextLeaderKnowsThatAVillageWillHaveNoBatch(t *testing.T) {
	t.Parallel()
	s := newVillage(t, hours{0, 3 * time.Minute})
	for i := range 30 {
		arriving(s, time.Duration(i+2)*sec, 50*time.Millisecond)
	}
	cluster := addHonest(s, 8, 35*sec, 36*sec)
	times := timeStages(s, cluster...)
	passUntil(s, 33*sec)
	stopInGoodOrder(t, s, s.Leader(leaf))
	expectSaved(t, s, s.Voters)
	for _, v := range cluster {
		times.expectWithin(t, v, voter.Lodged, v.Arrives, 1500*time.Millisecond)
	}
}

func TestAFollowerDoesNotWaitForVotersWhoAreOnlyHeld(t *testing.T) {
	t.Parallel()
	s := newVillage(t)
	addFirstLodgers(s, villageFloor-1)
	arriving(s, 8*sec, 20*time.Millisecond)
	handOverEarly(t, s)
	passUntil(s, 6*sec)
	stopInGoodOrder(t, s, s.Offices[leaf][0])
	expectSaved(t, s, s.Voters)
}
