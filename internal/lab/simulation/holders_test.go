package simulation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/sig"
)

// This file has what happens to an office's holders, short of lies.

const heldCloses = 12 * time.Second

// heldHolders are those of M in newHeldFederation: two neighbours, which are also its relays, and its parent.
var heldHolders = []int{1, 2, 3}

func newHeldFederation(seed uint64, replicas int) *federationtest.Federation {
	return federationtest.New(federationtest.Spec{
		Seed: seed, Replicas: replicas, Referenda: []federation.DraftReferendum{hours{0, heldCloses}.referendum(0)},
		Offices: []federationtest.Office{
			{ID: "M", Parent: "P", Voters: 24}, {ID: "N1", Parent: "P"}, {ID: "N2", Parent: "P"}, {ID: "P", Parent: "TOP"}, {ID: "TOP"},
		},
		Mixing: federation.Mixing{Batch: 24, Floor: federation.MinFloor, Patience: 2 * time.Second, LastCall: lastCall, Overtime: overtime},
	})
}

var heldFederation, heldMemo = newHeldFederation(1, 3), sig.NewMemo(1 << 14)

// newHeldVote has all of M's roll vote in the first seconds.
func newHeldVote(t testing.TB) *simulation.Simulation {
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: heldFederation, Memo: heldMemo})
	addHonest(s, 24, time.Second, 2*time.Second)
	return s
}

func each(machines []*world.Machine, do func(*world.Machine)) {
	for _, m := range machines {
		do(m)
	}
}

func killOffice(s *simulation.Simulation, office int) { each(s.Offices[office], (*world.Machine).Kill) }

func passUntil(s *simulation.Simulation, at time.Duration) { s.Pass(at - s.Now()) }

func aboutKeys(e world.Event) bool {
	return e.Message == host.KindToHolder || e.Message == host.KindFromHolder || e.Message == host.KindOffer
}

func expectSealWithin(t *testing.T, s *simulation.Simulation, limit time.Duration) {
	t.Helper()
	if err := s.Await("the seal of M", limit, func() bool { return s.Seal(leaf, 0) != nil }); err != nil {
		t.Fatal(err)
	}
	expectSeal(t, s, 0, 24, 0)
}

// A deafHolder takes no question as a holder for a while, and is still a keeper and a relay.
type deafHolder struct {
	simulation.Node
	deaf func() bool
}

func (d deafHolder) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if kind != host.KindToHolder || !d.deaf() {
		d.Node.Peer(from, kind, body)
	}
}

func TestNothingIsSaidOfKeysBetweenTheDealAndTheCloseOrAfterTheSeal(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Tap(func(e world.Event) {
		if aboutKeys(e) && (e.At > time.Second && e.At < heldCloses || e.At > heldCloses+time.Second) {
			t.Fatalf("at %v, %v spoke to %v", e.At, e.Machine, e.Peer)
		}
	})
	expectSaved(t, s, s.Voters)
	s.Pass(time.Minute)
}

func TestAHolderDeadForGoodCostsNoTime(t *testing.T) {
	t.Parallel()
	for _, dead := range heldHolders {
		s := newHeldVote(t)
		s.Pass(5 * time.Second)
		killOffice(s, dead)
		passUntil(s, heldCloses)
		expectSealWithin(t, s, 200*time.Millisecond)
	}
}

func TestAHolderServesAfterItsOwnSealAndAfterItsFailureIsRecorded(t *testing.T) {
	t.Parallel()
	known.Bug(t, "restart-waits-for-witness-office", "waiting to hear that its disk is not old")
	sealWithLateHolders(t, func(s *simulation.Simulation) { killOffice(s, 3) })
}

func TestAHolderServesAfterItsOwnSealWhileAnotherIsOnlyAKeeper(t *testing.T) {
	t.Parallel()
	sealWithLateHolders(t, func(s *simulation.Simulation) {
		s.Drop = func(e world.Event) bool { return e.Message == host.KindToHolder && e.Peer.Office == 3 }
	})
}

// sealWithLateHolders restarts a town after one of its holders has sealed, another is recorded as failed, and the third is lost.
func sealWithLateHolders(t *testing.T, loseThird func(*simulation.Simulation)) {
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	killOffice(s, leaf)
	killOffice(s, 2)
	passUntil(s, heldCloses+overtime+5*time.Second)
	declare(s, 2)
	s.Pass(time.Second)
	if s.Seal(1, 0) == nil || s.Slot(2, 0).Declaration == nil {
		t.Fatal("N1 has not sealed, or N2 is not recorded as failed")
	}
	loseThird(s)
	each(slices.Concat(s.Offices[leaf], s.Offices[2]), (*world.Machine).Start)
	expectSealWithin(t, s, 2*overtime)
}

func TestASealedOfficeNeedsNoHolderAfterARestart(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	expectSaved(t, s, s.Voters)
	s.Tap(func(e world.Event) {
		if e.Message == host.KindToHolder {
			t.Fatalf("%v asks a holder again", e.Machine)
		}
	})
	killOffice(s, leaf)
	s.Offices[leaf][2].Disk.Restore(nil)
	each(s.Offices[leaf], (*world.Machine).Start)
	expectSaved(t, s, s.Voters)
	for _, node := range s.Running(leaf) {
		if opening, err := node.Opening(0); err != nil || opening.CheckSeal(s.Seal(leaf, 0).Seal) != nil {
			t.Errorf("a replica serves no opening of the seal: %v", err)
		}
	}
}

// atEachStep calls step with the replica that takes each step of dealing and of the count.
func atEachStep(s *simulation.Simulation, step func(*world.Machine)) {
	s.Tap(func(e world.Event) {
		signs := e.Message == host.KindCosign && e.Machine.Office == leaf && e.At >= heldCloses && s.Seal(leaf, 0) == nil
		if e.Kind != world.Received || !signs && (!aboutKeys(e) || e.Machine.Office != leaf && e.Peer.Office != leaf && e.At < heldCloses) {
			return
		}
		step(s.Offices[e.Machine.Office][e.Machine.Replica])
	})
}

// With a holder dead, every step of the other two is needed.
func TestAnyReplicaIsKilledOrWipedAtEachStepOfTheCount(t *testing.T) {
	t.Parallel()
	newVote := func(t *testing.T) *simulation.Simulation {
		s := newHeldVote(t)
		s.After(5*time.Second, func() { killOffice(s, 2) })
		return s
	}
	calm, steps := newVote(t), 0
	atEachStep(calm, func(*world.Machine) { steps++ })
	passUntil(calm, heldCloses)
	if expectSealWithin(t, calm, time.Second); steps < 30 {
		t.Fatalf("only %d steps", steps)
	}
	for at := range steps {
		for name, fault := range map[string]func(*world.Machine){"kill": (*world.Machine).Kill, "wipe": func(m *world.Machine) { m.Disk.Restore(nil) }} {
			t.Run(fmt.Sprint(name, " at ", at), func(t *testing.T) {
				t.Parallel()
				s, left := newVote(t), at
				atEachStep(s, func(m *world.Machine) {
					if left--; left == -1 {
						s.After(0, func() { fault(m) })
						s.After([]time.Duration{time.Millisecond, 2 * time.Second}[at%2], m.Start)
					}
				})
				passUntil(s, heldCloses)
				if expectSealWithin(t, s, 10*time.Second); left >= 0 {
					t.Fatal("the fault did not strike")
				}
				each(s.Offices[2], (*world.Machine).Start)
				expectSaved(t, s, s.Voters)
			})
		}
	}
}

// TestStormAtTheCount begins its storm when the ballots are in. In half of them one
// holder is dead until M has sealed. In all, M's majority asks for a second sum
// from the moment that it has a share of the first.
func TestStormAtTheCount(t *testing.T) {
	seeds.Each(t, func(t *testing.T, seed uint64) {
		s := newSimulation(t, simulation.Config{Seed: seed, Federation: newHeldFederation(seed, []int{3, 3, 3, 5}[seed%4])})
		f := newForger(s)
		addHonest(s, 24, time.Second, 2*time.Second)
		passUntil(s, heldCloses-s.Between(0, 2*time.Second))
		struck, dead := s.Offices, world.Pick(s.World, heldHolders)
		if s.Chance(0.5) {
			killOffice(s, dead)
			struck = slices.Delete(slices.Clone(struck), dead, dead+1)
		}
		f.afterTheFirstShare(func() { f.keepBegging(f.closingOf(s.Voters[1:])) })
		storm := s.NewStorm(struck, world.Pick(s.World, []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond}), simulation.StatusOf)
		if s.Chance(0.5) {
			storm.Worsen()
		}
		passUntil(s, heldCloses+s.Between(0, 8*time.Second))
		storm.End()
		storm.Revive()
		// The dead office is also a keeper of the others. One that restarts whole before it has
		// left that one out waits for it, as docs/storage.md says.
		if s.RunUntil(patience, func() bool { return s.Seal(leaf, 0) != nil }); lacksKeepers(s) {
			t.Log("an office waits for the dead one as its keeper")
			each(s.Offices[dead], (*world.Machine).Start)
			s.Pass(patience)
		}
		expectSealWithin(t, s, 0)
		each(s.Offices[dead], (*world.Machine).Start)
		expectSaved(t, s, s.Voters)
		if s.Pass(2 * time.Second); s.Err() != nil || f.refusals == 0 {
			t.Errorf("seed %d: %v, after %d refusals of the second closing", seed, s.Err(), f.refusals)
		}
	})
}

func lacksKeepers(s *simulation.Simulation) bool {
	return s.Seal(leaf, 0) == nil && slices.ContainsFunc(append([]int{leaf}, heldHolders...), func(office int) bool {
		return slices.ContainsFunc(s.Running(office), func(n simulation.Node) bool { return strings.Contains(n.Replica().Waiting, "keepers") })
	})
}

func topicOf(e world.Event) holding.Message {
	if e.Message != host.KindToHolder && e.Message != host.KindFromHolder {
		return holding.Message{}
	}
	m, _ := holding.ParseMessage(e.Body) // one that does not parse has no topic
	return m
}
