package simulation_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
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
	s, lodge, gone := newTownThatHasLostABatchUnder(t, federation.SteadyVersion, kept)
	s.Drop = nil
	return s, lodge, gone
}

// The keeper that is left has heard of the batch too. No recorder can show it to the town until the caller ends s.Drop.
func newTownThatHasLostABatchUnder(t *testing.T, version, kept int, unused ...hours) (_ *simulation.Simulation, lodge func(int), gone []int) {
	spec := newSpec(1, 3, 100, []int{3, 3}, 1, append([]hours{{0, 3 * time.Minute}}, unused...)...)
	spec.Version = version
	f := federationtest.New(spec)
	s, last := newSimulation(t, simulation.Config{Seed: 1, Federation: f}), f.Office("N2")
	lodge = func(n int) {
		for _, v := range addHonest(s, n, time.Second, 2*time.Second) {
			v.Lodge, v.Choices = true, voter.Choices{0: v.Choices[0]}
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
	s.Drop = func(e world.Event) bool {
		answer, err := holder.ParseMessage(e.Body)
		return e.Message == host.KindFromHolder && err == nil && answer.Topic == holder.Batch
	}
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

// The log lacks one member of the batch, so the town will never cut that batch again. Under manifest 6 it cannot give it up either.
func TestTownThatHasLostARecordedBatchGivesNoMoreReceipts(t *testing.T) {
	t.Parallel()
	s, lodge, gone := newTownThatHasLostABatchUnder(t, federation.LineageVersion, poolBatch-1)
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

// The recorded batch has the first 24 lodgements, and the floor is 20. Each case says how many of those the log has kept, and how many lodge later.
func TestATownThatHasLostEntriesSealsAllThatItCanMix(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name                string
		kept, later, sealed int
		darkUntilTheClose   bool
	}{
		{"too few lodge behind a whole batch", poolBatch, 10, poolBatch, false},
		{"too few lodge behind a whole batch and some more", poolBatch + 5, 14, poolBatch, false},
		{"just enough lodge behind a whole batch and some more", poolBatch + 5, 15, poolBatch + 20, false},
		{"a member is lost, and too few lodge", poolBatch - 1, 10, 0, false},
		{"a member is lost, and two batches lodge", poolBatch - 1, 50, 50, false},
		{"the log is below its floor", 10, 22, 22, false},
		{"the close has cut more than the batch", poolBatch + 5, 0, poolBatch, true},
		{"the close has cut less than the batch", poolBatch - 1, 0, 0, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s, lodge, gone := newTownThatHasLostABatchUnder(t, federation.SteadyVersion, c.kept)
			before := slices.Clone(s.Voters)
			if c.darkUntilTheClose {
				awaitFirstClose(t, s)
			}
			s.Drop = nil
			restartOffices(s, gone...)
			s.Run(5 * time.Second)
			for _, v := range addHonest(s, c.later/2, time.Second, 2*time.Second) {
				v.Lodge, v.LeavesHeld = true, true
			}
			s.Run(15 * time.Second)
			restartOffices(s, leaf) // a replay must give the same pool
			lodge(c.later - c.later/2)
			s.Run(4 * time.Minute)
			seal := s.Seal(leaf, 0)
			if seal == nil || int(seal.Lodged) != c.sealed || !slices.Equal(seal.LossAt, []int{leaf}) {
				t.Fatalf("the town's seal is %+v", seal)
			}
			if isMarked := seal.Uncounted > 0; isMarked != c.darkUntilTheClose {
				t.Errorf("the seal says of %d offices that they could not count their lines", seal.Uncounted)
			}
			source := servedBy(t, s, federation.ReplicaID{Office: -1})
			if report := must.Get(audit.Run(t.Context(), source, audit.Options{})); len(report.Findings) > 0 {
				t.Errorf("the audit finds %v", report.Findings)
			}
			expectReceiptsKept(t, source, s.Voters[len(before):], c.sealed > poolBatch || c.kept < poolBatch && c.sealed > 0)
			if c.kept >= poolBatch {
				isBehind := func(v *simulation.Voter) bool {
					return v.Results[0].Receipt.Lodged.Position >= max(poolBatch, min(c.kept, c.sealed))
				}
				expectReceiptsKept(t, source, slices.DeleteFunc(before, isBehind), true)
			}
		})
	}
}

// awaitFirstClose waits until the hard stop, since the town has kept its voters out.
func awaitFirstClose(t *testing.T, s *simulation.Simulation) {
	t.Helper()
	s.Run(s.Manifest.Referenda[0].Closes.Add(overtime + 5*time.Second).Sub(s.Wall()))
	if phase := simulation.NodeOn(s.Leader(leaf)).Status().Referenda[0].Phase; phase != api.Closed {
		t.Fatalf("the first question is %s", phase)
	}
}

// expectReceiptsKept checks that all of some voters' ballots count, or else that each was only held, and is listed as not served.
func expectReceiptsKept(t *testing.T, source api.Source, voters []*simulation.Voter, count bool) {
	t.Helper()
	for _, v := range voters {
		result, want := v.Results[0], map[bool]voter.Standing{true: voter.Counted, false: voter.BelowFloor}[count]
		if result.Receipt == nil || !count && result.State == voter.Saved {
			t.Fatalf("voter %d was told %v, %v", v.Number, result.State, result.Err)
		}
		if found := voter.VerifyArchived(t.Context(), source, []*record.Receipt{result.Receipt})[0]; found.Err != nil || found.Standing != want {
			t.Fatalf("the ballot of voter %d, who was told %v, has the standing %v: %v", v.Number, result.State, found.Standing, found.Err)
		}
	}
}

// The first question has closed on a doubtful cut, and the lost batch is slow to come. A ballot in the second would end the town's doubt.
func TestATownTakesNoBallotWhileAClosedQuestionAwaitsItsLostBatch(t *testing.T) {
	t.Parallel()
	s, _, gone := newTownThatHasLostABatchUnder(t, federation.SteadyVersion, poolBatch+5, hours{0, 10 * time.Minute})
	awaitFirstClose(t, s)
	restartOffices(s, gone...)
	v := addHonest(s, 1, time.Second, 2*time.Second)[0]
	v.Lodge, v.Choices = true, voter.Choices{1: v.Choices[1]}
	s.Run(20 * time.Second)
	s.Drop = nil
	if s.Run(8 * time.Minute); s.Seal(leaf, 0) == nil {
		t.Error("the first question has no seal")
	}
}

// A second lodgement of a member would be in a batch that no recorder takes.
func TestAMemberOfABatchThatWasGivenUpCannotStopTheSeal(t *testing.T) {
	t.Parallel()
	s, lodge, gone := newTownThatHasLostABatch(t, 10)
	restartOffices(s, gone...)
	s.Run(5 * time.Second)
	var again []*simulation.Voter
	for _, v := range slices.Clone(s.Voters) {
		plan := v.Plan
		plan.Arrives = time.Second
		again = append(again, s.AddVoter(plan))
	}
	lodge(2)
	s.Run(4 * time.Minute)
	refused := slices.DeleteFunc(again, hasVoted)
	for _, v := range refused {
		expectRefusal(t, v, 0, protocol.Served)
	}
	if seal := s.Seal(leaf, 0); len(refused) != poolBatch || seal == nil || seal.Lodged != federation.MinFloor+2 {
		t.Errorf("%d are refused, and the seal is %+v", len(refused), seal)
	}
}

// No order has been given, so the town cannot tell a loss from a fork. A forged batch stands in for the lost one.
func TestATownSealsAlthoughItsRecordersHaveABatchThatItHasLost(t *testing.T) {
	known.Bug(t, "unnoticed-loss-stops-the-seal", "the town has no seal")
	f := newForgedPool(t)
	f.getsMixed(f.s.Keys(leaf), placesFrom(0, poolBatch), heldHolders...)
	addPoolVoters(f.s, poolVoters)
	if passUntil(f.s, heldCloses+overtime+time.Minute); f.s.Seal(leaf, 0) == nil {
		t.Error("the town has no seal")
	}
}

// The embargo waits for a dark keeper, so the town has closed and not sealed when it is rebuilt from that keeper alone.
func TestATownSealsAlthoughItHasLostAClosingThatItsHoldersHave(t *testing.T) {
	known.Bug(t, "lost-closing-stops-the-seal", "the town has no seal")
	f := federationtest.New(newSpec(1, 3, 100, []int{3, 3}, 1, hours{0, 2 * time.Minute}))
	s, last := newSimulation(t, simulation.Config{Seed: 1, Federation: f}), f.Office("N2")
	lodge := func(n int) {
		for _, v := range addHonest(s, n, time.Second, 2*time.Second) {
			v.Lodge = true
		}
		s.Run(15 * time.Second)
	}
	lodge(poolBatch)
	killOffice(s, last)
	lodge(federation.MinFloor)
	awaitFirstClose(t, s)
	gone := slices.DeleteFunc(f.Manifest.KeeperOffices(leaf), func(office int) bool { return office == last })
	for _, office := range gone {
		killOffice(s, office)
	}
	backUpAndLose(s, leaf, diskLosses["wiped"])()
	restartOffices(s, last)
	s.Run(5 * time.Second)
	acceptLoss(s, gone...)
	s.Run(3 * time.Second)
	restartOffices(s, gone...)
	if s.Run(5 * time.Minute); s.Seal(leaf, 0) == nil {
		t.Error("the town has no seal")
	}
}
