package simulation_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/cheat"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/shuffle"
	"referendum/voter"
)

var drainSeeds = world.Seeds{From: 1, To: 1}

func init() { flag.Var(&drainSeeds, "drains", "the queues to drain, as FIRST-LAST or one number") }

// Every dropout is back by last call, so all are served.
func TestQueueDrainsWithJammersAndDropouts(t *testing.T) {
	t.Parallel()
	drainSeeds.Each(t, func(t *testing.T, seed uint64) {
		if left := drainQueue(t, seed, true); len(left) > 0 {
			t.Errorf("%d voters have no receipt", len(left))
		}
	})
}

func TestQueueDrainsWithDropoutsToTheEnd(t *testing.T) {
	t.Parallel()
	drainSeeds.Each(t, func(t *testing.T, seed uint64) {
		// Under other seeds, a dropout may come back after the close.
		if left := drainQueue(t, seed, false); seed == 1 && len(left) > 0 {
			t.Errorf("%d voters have no receipt", len(left))
		}
	})
}

// drainQueue returns the honest voters who have no receipt. It allows one, who came back after last call.
func drainQueue(t *testing.T, seed uint64, backInTime bool) []*simulation.Voter {
	const crowd, rush, closes = 600, 20 * time.Second, 70 * time.Second
	offences := []shuffle.Offence{shuffle.WrongVector, shuffle.WrongCommitment, cheat.SpoiltDeposit}
	s := newTown(t, seed, 2*crowd, closes)
	voters := addHonest(s, crowd, 0, rush)
	for _, v := range voters {
		v.Dropout = 0.08 // at every step
		if backInTime {
			s.After(closes-townMixing.LastCall-v.Returns-time.Second, func() { v.Dropout = 0 })
		}
	}
	for i, v := range voters[:crowd/100] {
		v.Offence = offences[i%len(offences)]
	}
	// The last few to drop out can only share a batch with later voters.
	addHonest(s, crowd/2, rush, closes-townMixing.LastCall)
	waits := timeWaits(s, voters)
	// One who is still dropping out at last call may come back after the close.
	backLate := map[*simulation.Voter]bool{}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		backLate[v] = s.Now() > closes-townMixing.LastCall
		return session
	}
	finishVote(t, s)
	left := slices.DeleteFunc(slices.Clone(voters[crowd/100:]), hasVoted)
	if len(left) > 1 || len(left) == 1 && !backLate[left[0]] {
		t.Errorf("%d voters have no receipt; the first was told: %+v", len(left), left[0].Results)
	}
	if seal := s.Seal(leaf, 0); seal.Joint() < seal.Saved()/2 {
		t.Errorf("only %d of %d ballots were shuffled jointly", seal.Joint(), seal.Saved())
	}
	slices.Sort(*waits)
	median, longest := (*waits)[len(*waits)/2], slices.Max(*waits)
	if t.Logf("the median wait is %v, and the longest %v", median, longest); median > townMixing.Patience {
		t.Errorf("half the voters waited over %v", townMixing.Patience)
	}
	return left
}

func TestSlowVotersVoteWithoutSlowingEveryBatch(t *testing.T) {
	t.Parallel()
	const crowd, rush = 1000, 20 * time.Second
	s := newTown(t, 1, 2*crowd, 2*rush+townMixing.LastCall)
	voters := addHonest(s, crowd, 0, rush)
	addHonest(s, crowd/10, rush, 2*rush)
	invited, took := map[shuffle.RunID]time.Duration{}, map[shuffle.RunID]time.Duration{}
	for i, v := range voters {
		if i%25 == 0 { // four to a batch, were they taken as they came
			v.RoundTrip = 1500 * time.Millisecond
		}
		v.Watch = func(_ *simulation.Voter, p voter.Progress) {
			if _, begun := invited[p.Run]; p.Stage == voter.Invited && !begun {
				invited[p.Run] = s.Now()
			} else if _, ended := took[p.Run]; p.Stage == voter.Receipted && !ended {
				took[p.Run] = s.Now() - invited[p.Run]
			}
		}
	}
	expectSaved(t, s, voters)
	slowed := 0
	for _, d := range took {
		if d > time.Second {
			slowed++
		}
	}
	if most := int(rush/townMixing.Patience) + 1; slowed == 0 || slowed > most || len(took) < crowd/townMixing.Batch {
		t.Errorf("%d of %d batches were slow, want 1 to %d", slowed, len(took), most)
	}
}

// A follower learns of a leader a sync or more before that leader can take a join.
func TestJoinsThatComeBeforeTheLeaderIsReadyAreKept(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 40, 30*time.Second)
	s.Weather.Work = world.Delay{Min: 40 * time.Millisecond, Max: 50 * time.Millisecond}
	useDoor(s, 2)
	voters, lost := addHonest(s, 40, 2*time.Second, 3*time.Second), 0
	for _, v := range voters {
		v.RoundTrip = 10 * time.Millisecond
		v.Watch = func(_ *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Retrying {
				lost++
			}
		}
	}
	s.After(5*time.Second, s.Offices[leaf][0].Kill)
	expectSaved(t, s, voters)
	if lost > 0 || s.Leader(leaf) != s.Offices[leaf][1] {
		t.Errorf("%d voters had to dial again, and replica %d leads", lost, s.Leader(leaf).ID.Replica)
	}
}
