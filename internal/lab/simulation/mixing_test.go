package simulation_test

import (
	"bytes"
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
	"referendum/record"
	"referendum/sig"
)

// This file has what happens to the mixing of a pool, short of lies.

// With so many lodgers, two batches of 24 are cut during the vote, and one of 22 at the close.
const poolVoters, poolBatch, cutEarly = 70, 24, 48

// newPoolFederation has the offices of newHeldFederation.
func newPoolFederation(seed uint64, replicas, voters int) *federationtest.Federation {
	return federationtest.New(federationtest.Spec{
		Seed: seed, Replicas: replicas, Referenda: []federation.DraftReferendum{hours{0, heldCloses}.referendum(0)},
		Offices: []federationtest.Office{
			{ID: "M", Parent: "P", Voters: voters}, {ID: "N1", Parent: "P"}, {ID: "N2", Parent: "P"}, {ID: "P", Parent: "TOP"}, {ID: "TOP"},
		},
		Mixing: federation.Mixing{
			Batch: poolBatch, Floor: federation.MinFloor, Patience: 2 * time.Second, LastCall: lastCall, Overtime: overtime,
		},
	})
}

var poolFederation, poolMemo = newPoolFederation(1, 3, poolVoters), sig.NewMemo(1 << 14)

// addPoolVoters has some more of M's roll lodge within the second that begins a second from now.
func addPoolVoters(s *simulation.Simulation, n int) {
	for _, v := range addHonest(s, n, time.Second, 2*time.Second) {
		v.Lodge = true
	}
}

func newPoolVote(t testing.TB) *simulation.Simulation {
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: poolFederation, Memo: poolMemo})
	addPoolVoters(s, poolVoters)
	return s
}

func mixedSoFar(s *simulation.Simulation) int {
	return simulation.NodeOn(s.Leader(leaf)).Status().Referenda[0].Pool.Mixed
}

func expectPoolSealedWithin(t *testing.T, s *simulation.Simulation, limit time.Duration) {
	t.Helper()
	if err := s.Await("the seal of M", limit, func() bool { return s.Seal(leaf, 0) != nil }); err != nil {
		t.Fatal(err)
	}
	if seal := s.Seal(leaf, 0); seal.Lodged != uint64(len(s.Voters)) {
		t.Fatalf("the seal has %d lodged ballots of %d", seal.Lodged, len(s.Voters))
	}
}

func TestAPoolIsMixedDuringTheVoteAndPublishedAfterIt(t *testing.T) {
	t.Parallel()
	s, sent := newPoolVote(t), map[holding.Topic]int{}
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindToHolder {
			sent[topicOf(e).Topic]++
		}
	})
	s.Pass(4 * time.Second)
	if _, err := s.Running(leaf)[0].Transcript(record.PoolRun(0, 0)); mixedSoFar(s) != cutEarly || err == nil {
		t.Errorf("%d are mixed during the vote, and a transcript gives %v", mixedSoFar(s), err)
	}
	passUntil(s, heldCloses)
	expectPoolSealedWithin(t, s, 300*time.Millisecond)
	t.Logf("the seal came %v after the close", s.Now()-heldCloses)
	expectSaved(t, s, s.Voters)
	if s.Pass(time.Minute); sent[holding.Batch] != 3*len(heldHolders) || sent[holding.Mix] != 3 {
		t.Errorf("three batches were shown %d times, and their deposits sent %d times", sent[holding.Batch], sent[holding.Mix])
	}
}

// A crowdedHost takes seconds over each piece of cryptography.
type crowdedHost struct{ host.Host }

func (h crowdedHost) Compute(work, done func()) {
	h.After(2*time.Second, func() { h.Host.Compute(work, done) })
}

func TestAnOfficeAddsLittleToTheLoadOfSlowHolders(t *testing.T) {
	t.Parallel()
	s, sent := newSimulation(t, simulation.Config{Seed: 1, Federation: poolFederation, Memo: poolMemo}), map[holding.Topic]int{}
	s.WrapHost = func(_ federation.ReplicaID, h host.Host) host.Host { return crowdedHost{h} }
	s.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindToHolder {
			sent[topicOf(e).Topic]++
		}
	})
	addPoolVoters(s, poolBatch)
	if expectSaved(t, s, s.Voters); sent[holding.Mix] > len(s.Offices[leaf]) || sent[holding.Batch] > 5*3*len(heldHolders) {
		t.Errorf("one batch was shown %d times, and its deposits sent %d times", sent[holding.Batch], sent[holding.Mix])
	}
}

func TestAHolderDeadForGoodDelaysNoMix(t *testing.T) {
	t.Parallel()
	for _, dead := range heldHolders {
		s := newPoolVote(t)
		s.Pass(time.Second / 2)
		killOffice(s, dead)
		if passUntil(s, heldCloses); mixedSoFar(s) != cutEarly {
			t.Errorf("without office %d, %d are mixed during the vote", dead, mixedSoFar(s))
		}
		expectPoolSealedWithin(t, s, 300*time.Millisecond)
	}
}

// The first batches are recorded by N1 and N2 alone, and the last by N2 and P.
func TestAHolderThatHasMissedBatchesRecordsTheNext(t *testing.T) {
	t.Parallel()
	s, deaf := newPoolVote(t), heldHolders[2]
	s.Drop = func(e world.Event) bool {
		return e.Message == host.KindAmongHolders || e.Message == host.KindToHolder && e.Peer.Office == deaf
	}
	s.Pass(5 * time.Second)
	deaf = heldHolders[0]
	passUntil(s, heldCloses)
	expectPoolSealedWithin(t, s, 300*time.Millisecond)
}

func TestHoldersPassTheirRecordsToOneThatTheOfficeLeavesOut(t *testing.T) {
	t.Parallel()
	s, leftOut := newPoolVote(t), heldHolders[0]
	s.Drop = func(e world.Event) bool { return e.Message == host.KindToHolder && e.Peer.Office == leftOut }
	s.Pass(5 * time.Second)
	restartOffices(s, leftOut)
	s.Pass(2 * time.Second)
	for _, node := range s.Running(leftOut) {
		if ids, err := node.HeldBatches(leaf, 0); len(ids) != 2 {
			t.Errorf("it has recorded %d batches: %v", len(ids), err)
		}
	}
}

func TestFollowersGetTheMixesForALeaderThatReachesNoHolder(t *testing.T) {
	t.Parallel()
	s := newPoolVote(t)
	s.Pass(time.Second / 2)
	leader := s.Leader(leaf)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindToHolder && e.Machine == leader.ID }
	passUntil(s, heldCloses)
	if expectPoolSealedWithin(t, s, 5*time.Second); s.Leader(leaf) != leader {
		t.Error("another leader did it")
	}
}

func TestALastMixWaitsForTwoHoldersThatAreAwayAndSaysSo(t *testing.T) {
	t.Parallel()
	s := newPoolVote(t)
	s.Pass(5 * time.Second)
	killOffice(s, 2)
	killOffice(s, 3)
	leaveOutEverywhere(t, s, 2, 3)
	passUntil(s, heldCloses+time.Minute)
	away := []string{"N2", "P"}
	for _, node := range s.Running(leaf) {
		status := node.Status().Referenda[0]
		if !slices.Equal(status.Holders, away) || !slices.Equal(status.Pool.WaitsFor, away) || status.Pool.Mixed != cutEarly {
			t.Fatalf("it waits for %v, and its pool is %+v", status.Holders, status.Pool)
		}
		if list, err := node.BatchList(0); err != nil || len(list.IDs) != 3 {
			t.Fatalf("it has no signed list of its three batches: %v", err)
		}
	}
	if s.Seal(leaf, 0) != nil || saved(s) != poolVoters {
		t.Fatalf("one holder's record was enough, or only %d voters have receipts", saved(s))
	}
	// Restarts lose what it has gathered. The one record must still be there.
	killOffice(s, leaf)
	killOffice(s, 1)
	each(slices.Concat(s.Offices[leaf], s.Offices[1], s.Offices[3]), (*world.Machine).Start)
	leaveOutEverywhere(t, s, 2) // the town and its last keeper could both be on old disks
	expectPoolSealedWithin(t, s, 5*time.Second)
	each(s.Offices[2], (*world.Machine).Start)
	expectSaved(t, s, s.Voters)
}

func TestSignaturesOfTheBatchListMayComeAfterTheLastMix(t *testing.T) {
	t.Parallel()
	s, asked := newPoolVote(t), 0
	s.Pass(5 * time.Second)
	holdersAreSlow := true
	s.Drop = func(e world.Event) bool {
		if e.Message == host.KindCosign && bytes.Contains(e.Body, []byte(record.PurposeBatchList)) {
			asked++
			return true
		}
		return holdersAreSlow && e.Message == host.KindToHolder
	}
	passUntil(s, heldCloses+5*time.Second)
	holdersAreSlow = false
	if expectPoolSealedWithin(t, s, 5*time.Second); asked == 0 {
		t.Fatal("nobody asked for the list's signatures")
	}
	s.Drop = nil
	s.Pass(5 * time.Second)
	expectSaved(t, s, s.Voters)
}

// atEachStepOfMixing calls step with the replica that takes each message about a batch.
func atEachStepOfMixing(s *simulation.Simulation, step func(*world.Machine)) {
	s.Tap(func(e world.Event) {
		signs := e.Message == host.KindCosign && e.Machine.Office == leaf && e.At >= heldCloses && s.Seal(leaf, 0) == nil
		offers := e.Message == host.KindOffer && e.Body[0] == holding.BatchMark
		if e.Kind == world.Received && (signs || offers || topicOf(e).Topic >= holding.BatchRecord) {
			step(s.Offices[e.Machine.Office][e.Machine.Replica])
		}
	})
}

// With a holder dead, every step of the other two is needed. There is one batch during the vote, and one at the close.
func TestTheLeaderOrAHoldersReplicaFailsAtEachStepOfAMix(t *testing.T) {
	t.Parallel()
	newVote := func(t *testing.T) *simulation.Simulation {
		s := newSimulation(t, simulation.Config{Seed: 1, Federation: poolFederation, Memo: poolMemo})
		addPoolVoters(s, poolBatch+federation.MinFloor)
		s.After(time.Second/2, func() { killOffice(s, 2) })
		return s
	}
	calm, steps := newVote(t), 0
	atEachStepOfMixing(calm, func(*world.Machine) { steps++ })
	passUntil(calm, heldCloses)
	if expectPoolSealedWithin(t, calm, time.Second); steps < 40 {
		t.Fatalf("only %d steps", steps)
	}
	for at := range steps {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			t.Parallel()
			s, left := newVote(t), at
			atEachStepOfMixing(s, func(m *world.Machine) {
				if left--; left != -1 {
					return
				}
				struck := slices.Compact([]*world.Machine{s.Leader(leaf), m})
				s.After(0, func() { each(struck, (*world.Machine).Kill) })
				if at%3 == 0 {
					s.After(0, func() { m.Disk.Restore(nil) })
				}
				s.After([]time.Duration{time.Millisecond, 2 * time.Second}[at%2], func() { each(struck, (*world.Machine).Start) })
			})
			passUntil(s, heldCloses)
			if expectPoolSealedWithin(t, s, 10*time.Second); left >= 0 {
				t.Fatal("the fault did not strike")
			}
			each(s.Offices[2], (*world.Machine).Start)
			expectSaved(t, s, s.Voters)
		})
	}
}

// The holders are deaf while 20 batches are cut.
func TestABacklogIsMixedSeveralBatchesAtOnce(t *testing.T) {
	t.Parallel()
	const batches = 20
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: newPoolFederation(1, 3, batches*poolBatch+federation.MinFloor)})
	addPoolVoters(s, len(s.Federation.Credentials[leaf]))
	s.Pass(time.Second / 2)
	s.Drop = func(e world.Event) bool { return e.Message == host.KindToHolder && s.Now() < 4*time.Second }
	var open, most int
	mixers := map[federation.ReplicaID]bool{}
	s.Tap(func(e world.Event) {
		switch {
		case topicOf(e).Topic != holding.Mix || e.Machine != s.Leader(leaf).ID || e.Peer.Office == leaf:
		case e.Kind == world.Sent:
			open++
			most, mixers[e.Peer] = max(most, open), true
		case e.Kind == world.Received:
			open--
		}
	})
	if passUntil(s, 7*time.Second); mixedSoFar(s) != batches*poolBatch || most < 2 || most > holding.Window || len(mixers) < 2 {
		t.Errorf("%d are mixed, at most %d batches at once, by %d replicas", mixedSoFar(s), most, len(mixers))
	}
	expectSaved(t, s, s.Voters)
}

// TestStormWhileAPoolIsMixed has lodgements come during the storm, which lasts past the close.
func TestStormWhileAPoolIsMixed(t *testing.T) {
	seeds.Each(t, func(t *testing.T, seed uint64) {
		s := newSimulation(t, simulation.Config{Seed: seed, Federation: newPoolFederation(seed, []int{3, 3, 3, 5}[seed%4], 100)})
		addPoolVoters(s, 40)
		s.Pass(3 * time.Second)
		storm := s.StartStorm(world.Pick(s.World, []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond}))
		addPoolVoters(s, 60)
		passUntil(s, heldCloses+s.Between(0, 4*time.Second))
		storm.End()
		storm.Revive()
		if finishVote(t, s); saved(s) < 40 || s.Seal(leaf, 0).Lodged != uint64(saved(s)) {
			t.Errorf("seed %d: %d voters have receipts, and the seal has %d", seed, saved(s), s.Seal(leaf, 0).Lodged)
		}
	})
}
