package simulation_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

// The town is rebuilt while one of its keepers is dark. Nothing is lost in fact, but the town cannot know that.
func TestSealsNameATownThatHasAcceptedALoss(t *testing.T) {
	t.Parallel()
	const voters = 40
	f := federationtest.New(newSpec(1, 3, voters, []int{3, 3}, 1, hours{0, 2 * time.Minute}))
	s, gone := newSimulation(t, simulation.Config{Seed: 1, Federation: f}), f.Office("N2")
	voteAll(t, s, addHonest(s, voters, time.Second, time.Second), 20*time.Second)
	s.Pass(15 * time.Second)
	killOffice(s, gone)
	backUpAndLose(s, leaf, diskLosses["wiped"])()
	s.Pass(5 * time.Second)

	plain := leaveOutOrder(s, leaf, gone, time.Hour)
	giveTwice := func(order *record.Order) error { // the town first asks its keepers who may sign
		_, _ = giveOrder(s, leaf, order)
		s.Pass(time.Second)
		_, err := giveOrder(s, leaf, order)
		return err
	}
	if err := giveTwice(plain); !errors.Is(err, replica.ErrMayLoseEntries) {
		t.Fatalf("a plain order gives %v", err)
	}
	acceptLoss(s, gone)
	s.Pass(5 * time.Second)
	each(s.Offices[gone], (*world.Machine).Start)
	restartOffices(s, leaf) // the mark must outlive a replay
	finishVote(t, s)
	for office, want := range map[int][]int{leaf: {leaf}, f.Manifest.Top: {leaf}, gone: nil} {
		if seal := s.Seal(office, 0); seal != nil && !slices.Equal(seal.LossAt, want) || seal == nil && want != nil {
			t.Errorf("the seal of office %d is %+v", office, seal)
		}
	}
}

// acceptLoss gives M the order to go on without each of some keepers.
func acceptLoss(s *simulation.Simulation, keepers ...int) {
	for _, keeper := range keepers {
		express := *leaveOutOrder(s, leaf, keeper, time.Hour).LeaveOut
		express.AcceptsLoss = true
		order := recordtest.Signed(s.Federation, must.Get(record.NewLeaveOut(s.Manifest, leaf, express)))
		order = must.Get(record.OpenPosted(s.Manifest, order.Encode()))
		_, _ = giveOrder(s, leaf, order) // the town first asks its keepers who may sign
		s.Run(time.Second)
		must.Get(giveOrder(s, leaf, order))
	}
}

// The first batch is cut and recorded while one of three keepers is cut off. The town is then rebuilt from that one alone, by orders
// for the other two. The log that it gets has so many lodgements.
func newTownThatHasLostABatch(t *testing.T, kept int) (_ *simulation.Simulation, lodge func(int), gone []int) {
	spec := newSpec(1, 3, 100, []int{3, 3}, 1, hours{0, 3 * time.Minute})
	f := federationtest.New(spec)
	s, last := newSimulation(t, simulation.Config{Seed: 1, Federation: f}), f.Office("N2")
	lodge = func(n int) {
		for _, v := range addHonest(s, n, time.Second, 2*time.Second) {
			v.Lodge = true
		}
		s.Run(15 * time.Second)
	}
	lodge(kept)
	s.Drop = func(e world.Event) bool { return e.Machine.Office == leaf && e.Peer.Office == last }
	if lodge(poolBatch + federation.MinFloor - kept); mixedSoFar(s) != poolBatch {
		t.Fatal("the first batch is not mixed")
	}
	gone = slices.DeleteFunc(f.Manifest.KeeperOffices(leaf), func(office int) bool { return office == last })
	for _, office := range gone {
		killOffice(s, office)
	}
	backUpAndLose(s, leaf, diskLosses["wiped"])()
	s.Drop = nil
	s.Run(5 * time.Second)
	acceptLoss(s, gone...)
	s.Run(3 * time.Second)
	return s, lodge, gone
}

func expectNoVotesTaken(t *testing.T, s *simulation.Simulation, lodge func(int), why string) {
	t.Helper()
	before := saved(s)
	lodge(2)
	for _, node := range s.Running(leaf) {
		if status := node.Status(); status.Ready || !strings.Contains(status.Waiting, why) || saved(s) != before {
			t.Fatalf("%d more voters have receipts, and a replica says %q", saved(s)-before, status.Waiting)
		}
	}
}

// The log lacks one member of the batch, so the town will never cut that batch again.
func TestTownThatHasLostARecordedBatchGivesNoMoreReceipts(t *testing.T) {
	t.Parallel()
	s, lodge, gone := newTownThatHasLostABatch(t, poolBatch-1)
	expectNoVotesTaken(t, s, lodge, "waiting for its recorders")
	restartOffices(s, gone...)
	s.Run(5 * time.Second)
	expectNoVotesTaken(t, s, lodge, "has stopped taking votes")
}

// The log has all members of the batch, and has lost only the lodgements behind those.
func TestTownGoesOnAfterALossOnceItsRecordersBearItsLogOut(t *testing.T) {
	t.Parallel()
	s, lodge, gone := newTownThatHasLostABatch(t, poolBatch)
	expectNoVotesTaken(t, s, lodge, "waiting for its recorders")
	before := saved(s)
	restartOffices(s, gone...)
	if lodge(federation.MinFloor); saved(s) != before+federation.MinFloor+2 || mixedSoFar(s) != poolBatch {
		t.Fatalf("%d more voters have receipts, and %d ballots are mixed", saved(s)-before, mixedSoFar(s))
	}
	s.Drop = aboutKeys // no recorder answers now, and none need
	restartOffices(s, leaf)
	if lodge(1); saved(s) != before+federation.MinFloor+3 {
		t.Error("a later start waits again")
	}
	s.Drop = nil
	if s.Run(2 * time.Minute); s.Seal(leaf, 0) == nil {
		t.Error("the town has no seal")
	}
}

func TestTownThatWaitsForItsRecordersStillClosesAndSeals(t *testing.T) {
	t.Parallel()
	s, _, gone := newTownThatHasLostABatch(t, poolBatch)
	s.Run(4 * time.Minute)
	restartOffices(s, gone...)
	if s.Run(time.Minute); s.Seal(leaf, 0) == nil {
		t.Errorf("the town has no seal: %+v", s.Running(leaf)[0].Status())
	}
}

// The close cuts all who wait. That batch overlaps the recorded one, unless so many have come that the town has cut that again.
func TestATownSealsAlthoughFewHaveLodgedBehindABatchThatItMustCutAgain(t *testing.T) {
	known.Bug(t, "accepted-loss-stops-the-seal", "the town has no seal")
	s, lodge, gone := newTownThatHasLostABatch(t, poolBatch)
	restartOffices(s, gone...)
	lodge(federation.MinFloor / 2)
	if s.Run(4 * time.Minute); s.Seal(leaf, 0) == nil {
		t.Error("the town has no seal")
	}
}

// The keepers that an order gave up are back, and have recorded a batch that the town's log lacks. A forged batch stands in for the lost one.
func TestATownSealsAlthoughItsRecordersHaveABatchThatItHasLost(t *testing.T) {
	known.Bug(t, "accepted-loss-stops-the-seal", "the town has no seal")
	f := newForgedPool(t)
	f.getsMixed(f.s.Keys(leaf), placesFrom(0, poolBatch), heldHolders...)
	addPoolVoters(f.s, poolVoters)
	if passUntil(f.s, heldCloses+overtime+time.Minute); f.s.Seal(leaf, 0) == nil {
		t.Error("the town has no seal")
	}
}
