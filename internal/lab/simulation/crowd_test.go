package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// townMixing is what a manifest has by default.
var townMixing = federation.Mixing{Batch: 100, Floor: 30, Patience: 10 * time.Second, LastCall: 8 * time.Second}

// newTown returns one municipal office, with one referendum.
func newTown(t testing.TB, seed uint64, roll int, closes time.Duration) *simulation.Simulation {
	return townUnder(t, federation.Version, seed, roll, closes)
}

func townUnder(t testing.TB, version int, seed uint64, roll int, closes time.Duration) *simulation.Simulation {
	return newSimulation(t, simulation.Config{Seed: seed, Federation: federationtest.New(federationtest.Spec{
		Seed: seed, Version: version, Replicas: 3, Mixing: townMixing,
		Offices:   []federationtest.Office{{ID: "M", Parent: "P", Voters: roll}, {ID: "P"}},
		Referenda: []federation.DraftReferendum{{ID: "q", Question: "Shall it pass?", Opens: federationtest.Opens, Closes: federationtest.Opens.Add(closes)}},
	})})
}

// addHonest sends the next n of the roll to vote, between two times.
func addHonest(s *simulation.Simulation, n int, from, to time.Duration) []*simulation.Voter {
	first := len(s.Voters)
	for place := first; place < first+n; place++ {
		plan := honest(s, leaf, place, to-from)
		plan.Arrives += from
		s.AddVoter(plan)
	}
	return s.Voters[first:]
}

// expectSaved ends the vote, in which all these voters must have got a receipt.
func expectSaved(t *testing.T, s *simulation.Simulation, voters []*simulation.Voter) {
	t.Helper()
	if err := s.Finish(patience); err != nil {
		t.Fatal(err)
	}
	left := slices.DeleteFunc(slices.Clone(voters), func(v *simulation.Voter) bool { return v.Results[0].State == voter.Saved })
	if len(left) > 0 {
		t.Errorf("%d of %d voters have no receipt; the first, with a round trip of %v, was told: %v",
			len(left), len(voters), left[0].RoundTrip, left[0].Results[0].Err)
	}
}

// timeWaits notes how long each voter takes from arriving to a receipt.
func timeWaits(s *simulation.Simulation, voters []*simulation.Voter) *[]time.Duration {
	waits := new([]time.Duration)
	for _, v := range voters {
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Receipted {
				*waits = append(*waits, s.Now()-v.Arrives)
			}
		}
	}
	return waits
}

func TestQueueDrainsWithJammersAndDropouts(t *testing.T) {
	t.Parallel()
	const crowd, rush, closes = 600, 20 * time.Second, 70 * time.Second
	offences := []shuffle.Offence{shuffle.WrongVector, shuffle.WrongShare, shuffle.WrongSeed}
	s := newTown(t, 1, 2*crowd, closes)
	voters := addHonest(s, crowd, 0, rush)
	for _, v := range voters {
		v.Dropout = 0.08 // at every step
	}
	for i, v := range voters[:crowd/100] {
		v.Offence = offences[i%len(offences)]
	}
	// The last few to drop out can only share a batch with later voters.
	addHonest(s, crowd/2, rush, closes-townMixing.LastCall)
	waits := timeWaits(s, voters)
	expectSaved(t, s, voters[crowd/100:])
	slices.Sort(*waits)
	median, longest := (*waits)[len(*waits)/2], slices.Max(*waits)
	if t.Logf("the median wait is %v, and the longest %v", median, longest); median > townMixing.Patience {
		t.Errorf("half the voters waited over %v", townMixing.Patience)
	}
}

func TestSlowVotersVoteWithoutSlowingEveryBatch(t *testing.T) {
	t.Parallel()
	const crowd, rush = 1000, 20 * time.Second
	s := newTown(t, 1, 2*crowd, 2*rush+townMixing.LastCall)
	voters := addHonest(s, crowd, 0, rush)
	addHonest(s, crowd/10, rush, 2*rush) // a slow voter cannot wait for the final batch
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
		if d > 2*time.Second {
			slowed++
		}
	}
	if most := int(rush/townMixing.Patience) + 1; slowed == 0 || slowed > most || len(took) < crowd/townMixing.Batch {
		t.Errorf("%d of %d batches were slow, want 1 to %d", slowed, len(took), most)
	}
}

// atLastReplica is a session that dials replica 2 first.
type atLastReplica struct{ simulation.Session }

func (a atLastReplica) Start(now time.Duration) []voter.Effect {
	effects := a.Session.Start(now)
	for i := range effects {
		effects[i].To.Replica = 2
	}
	return effects
}

// A follower learns of a leader a sync or more before that leader can take a join.
func TestJoinsThatComeBeforeTheLeaderIsReadyAreKept(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 40, 30*time.Second)
	s.Weather.Work = world.Delay{Min: 40 * time.Millisecond, Max: 50 * time.Millisecond}
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return atLastReplica{session}
	}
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

// castLater has voters deposit no ballot, so that one who vanishes with its token
// casts when it comes back.
func castLater(s *simulation.Simulation, voters ...*simulation.Voter) {
	returned := map[*simulation.Voter]bool{}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if !slices.Contains(voters, v) || returned[v] {
			return session
		}
		returned[v] = true
		return undecided{session}
	}
}

type undecided struct{ simulation.Session }

func (u undecided) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return u.strip(u.Session.Connected(now, link))
}

func (u undecided) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	return u.strip(u.Session.Frame(now, link, frame))
}

func (undecided) strip(effects []voter.Effect) []voter.Effect {
	for i, e := range effects {
		if kind, body := protocol.Split(e.Data); e.Action == voter.Save {
			effects[i].Data = cheat.Undecided(e.Data)
		} else if e.Action == voter.Send && kind == protocol.KindDeposit {
			deposit := must.Get(protocol.ParseDeposit(body))
			effects[i].Data = protocol.Deposit{Place: deposit.Place, Pass: deposit.Pass}.Frame()
		}
	}
	return effects
}
