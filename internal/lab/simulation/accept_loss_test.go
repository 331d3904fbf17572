package simulation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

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
	express := *plain.LeaveOut
	express.AcceptsLoss = true
	order := recordtest.Signed(f, must.Get(record.NewLeaveOut(f.Manifest, leaf, express)))
	must.Do(giveTwice(must.Get(record.OpenPosted(f.Manifest, order.Encode()))))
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
