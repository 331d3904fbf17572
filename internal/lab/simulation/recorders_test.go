package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
)

// This file has a town with six keepers, all of which record its batches and its closing. Three of them hold its keys.

// recordedFederation has a referendum of M alone, so that no other office's failure bears on the total.
var recordedFederation = func() *federationtest.Federation {
	question := hours{0, heldCloses}.referendum(0)
	question.District = "M"
	offices := []federationtest.Office{{ID: "M", Parent: "TOP", Voters: poolVoters}}
	for i := range 5 {
		offices = append(offices, federationtest.Office{ID: fmt.Sprint("N", i), Parent: "TOP"})
	}
	return federationtest.New(federationtest.Spec{
		Seed: 1, Replicas: 3, Referenda: []federation.DraftReferendum{question}, Offices: append(offices, federationtest.Office{ID: "TOP"}),
		Mixing: poolFederation.Manifest.Mixing,
	})
}()

// newRecordedVote returns once the keys are dealt, which takes two holders. All of M's roll then lodges.
func newRecordedVote(t *testing.T) *simulation.Simulation {
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: recordedFederation})
	s.Pass(3 * time.Second)
	addPoolVoters(s, poolVoters)
	return s
}

func expectCountWithin(t *testing.T, s *simulation.Simulation, limit time.Duration) {
	t.Helper()
	if err := s.Await("the seal of M", limit, func() bool { return s.Seal(leaf, 0) != nil }); err != nil {
		t.Fatal(err)
	}
	if lodged := s.Seal(leaf, 0).Lodged; lodged != poolVoters {
		t.Errorf("the seal has %d lodged ballots of %d", lodged, poolVoters)
	}
}

func TestTownCountsWithoutAnyTwoOfItsSixKeepers(t *testing.T) {
	t.Parallel()
	recorders := recordedFederation.Manifest.Recorders(leaf)
	for _, dead := range [][2]int{{0, 1}, {1, 2}, {0, 2}, {2, 3}, {4, 5}} {
		s := newRecordedVote(t)
		killOffice(s, recorders[dead[0]])
		killOffice(s, recorders[dead[1]])
		passUntil(s, heldCloses)
		expectCountWithin(t, s, time.Second)
	}
}

// Two of the town's keepers are dead and dropped, and a third takes no question. Three of the four that its log now goes by are a quorum for its entries.
func TestDroppedKeepersDoNotChangeWhoMustRecord(t *testing.T) {
	t.Parallel()
	s, recorders := newRecordedVote(t), recordedFederation.Manifest.Recorders(leaf)
	killOffice(s, recorders[3])
	killOffice(s, recorders[4])
	s.Drop = func(e world.Event) bool {
		if topic := topicOf(e).Topic; topic == holding.Mix || topic == holding.Share {
			t.Fatalf("a holder is asked for topic %d on three records", topic)
		}
		return (e.Message == host.KindToHolder || e.Message == host.KindAmongHolders) && e.Peer.Office == recorders[5]
	}
	if passUntil(s, heldCloses+10*time.Second); len(s.Running(leaf)[0].Status().LeftOut) != 2 || s.Seal(leaf, 0) != nil {
		t.Fatalf("the town leaves out %v, and has the seal %+v", s.Running(leaf)[0].Status().LeftOut, s.Seal(leaf, 0))
	}
	s.Drop = nil
	expectCountWithin(t, s, 10*time.Second)
}

// A keeper that holds no key sees who is in each batch. It gets no deposit, and helps with nothing but records.
func TestKeeperThatHoldsNoKeyOnlyRecords(t *testing.T) {
	t.Parallel()
	s, m := newRecordedVote(t), recordedFederation.Manifest
	forRecords, recorded := []holding.Topic{holding.Record, holding.BatchRecord, holding.Batch}, 0
	other := s.Offices[m.Recorders(leaf)[3]][0]
	s.Tap(func(e world.Event) {
		topic := topicOf(e).Topic
		switch {
		case e.Kind != world.Sent || topic == 0:
		case m.HoldsFor(e.Peer.Office, leaf) && !slices.Contains(forRecords, topic): // a lying town would ask the other too
			s.After(0, func() { other.Turn(func() { other.Program().Peer(e.Machine, e.Message, e.Body) }) })
		case m.HoldsFor(e.Peer.Office, leaf) || m.HoldsFor(e.Machine.Office, leaf):
		case e.Machine.Office != leaf && e.Peer.Office != leaf:
		case !slices.Contains(forRecords, topic):
			t.Fatalf("%v has sent %v a message of topic %d", e.Machine, e.Peer, topic)
		default:
			recorded++
		}
	})
	passUntil(s, heldCloses)
	if expectCountWithin(t, s, time.Second); recorded == 0 {
		t.Error("the other keepers have recorded nothing")
	}
}

// Officials who stand in for lost recorders compare with those that are left, so each must learn of each batch.
// That holds although the town asks only four, and whichever replicas of the others are dead.
func TestEveryRecorderLearnsOfEveryBatch(t *testing.T) {
	t.Parallel()
	recorders := recordedFederation.Manifest.Recorders(leaf)
	for dead := range 3 {
		s, leftOut := newRecordedVote(t), recorders[0]
		s.Offices[leftOut][dead].Kill()
		s.Drop = func(e world.Event) bool { return e.Message == host.KindToHolder && e.Peer.Office == leftOut }
		passUntil(s, heldCloses)
		expectCountWithin(t, s, 5*time.Second)
		s.Pass(20 * time.Second)
		var batches []int
		for _, office := range recorders {
			ids, _ := simulation.NodeOn(s.Leader(office)).HeldBatches(leaf, 0)
			batches = append(batches, len(ids))
		}
		if slices.Min(batches) == 0 || slices.Min(batches) != slices.Max(batches) {
			t.Errorf("with replica %d of the first dead, the recorders have %v batches", dead, batches)
		}
	}
}
