package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

// A roamer changes network when it is invited, so many times. Its connection then hears nothing more.
type roamer struct {
	simulation.Session
	changes int
	noticed bool // the device reports the connection as broken at once
	lost    map[voter.Link]bool
}

func (r *roamer) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	if kind, _ := protocol.Split(frame); kind == protocol.KindInvitation && r.changes > 0 && !r.lost[link] {
		r.changes, r.lost[link] = r.changes-1, true
		if r.noticed {
			return r.Closed(now, link, voter.ErrNoReason)
		}
	}
	if r.lost[link] {
		return nil
	}
	return r.Session.Frame(now, link, frame)
}

func roam(s *simulation.Simulation, voters []*simulation.Voter, changes int, noticed bool) {
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v.Number >= voters[0].Number && v.Number <= voters[len(voters)-1].Number {
			return &roamer{session, changes, noticed, map[voter.Link]bool{}}
		}
		return session
	}
}

func TestAVoterWhoChangesNetworkInTheLastRunIsServed(t *testing.T) {
	t.Parallel()
	for _, noticed := range []bool{true, false} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("noticed %v, seed %d", noticed, seed), func(t *testing.T) {
				t.Parallel()
				s := newBusyTown(t, seed, 200, townCloses)
				voters := addLastCrowd(s)
				roam(s, voters[:2], 1, noticed)
				expectSaved(t, s, voters)
			})
		}
	}
}

// Nobody else comes.
func TestAnExtensionInTheLastRunCostsNobodyTheVote(t *testing.T) {
	t.Parallel()
	for _, noticed := range []bool{true, false} {
		s := newBusyTown(t, 1, 200, townCloses)
		voters, invited := addLastCrowd(s), false
		roam(s, voters[:1], 1, noticed)
		voters[0].RoundTrip = 600 * time.Millisecond // so that the order is there before this voter is back
		voters[1].Watch = func(_ *simulation.Voter, p voter.Progress) { invited = invited || p.Stage == voter.Invited }
		for !invited && s.Now() < townCloses {
			s.Run(10 * time.Millisecond)
		}
		orderM(t, s)
		expectSaved(t, s, voters)
	}
}

func TestVotersWhoKeepLeavingCannotHoldTheLastRunForLong(t *testing.T) {
	t.Parallel()
	s := newBusyTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	roam(s, voters[:8], 1000, false)
	if s.Pass(townLastCall + 20*time.Second); saved(s) != len(voters) || s.Seal(leaf, 0) == nil {
		t.Fatalf("20 s after last call %d have voted, and the seal is %v", saved(s), s.Seal(leaf, 0))
	}
	expectSaved(t, s, voters)
	expectSeal(t, s, 0, len(voters), 0)
}

// No door could take these voters, so the office has only their word.
func TestVotersWhoBeganInAnOutageAreServed(t *testing.T) {
	t.Parallel()
	for name, fault := range outages {
		for _, length := range []time.Duration{4 * time.Second, 13 * time.Second, 2 * time.Minute} {
			t.Run(fmt.Sprint(name, " for ", length), func(t *testing.T) {
				t.Parallel()
				s := newTown(t, 1, 200, townCloses)
				voters := addHonest(s, 40, townLastCall-3*time.Second, townLastCall)
				for _, m := range s.Offices[leaf] {
					s.After(townLastCall-3*time.Second, func() { s.After(length, fault(m)) })
				}
				s.Pass(townLastCall + length)
				expectSaved(t, s, voters)
			})
		}
	}
}

// The office is open past its closing time for the first 40. The others begin after that time, and say so.
func TestLostTimeIsMadeUpForNoLatecomer(t *testing.T) {
	t.Parallel()
	const back = townCloses + 5*time.Second
	s := newTown(t, 1, 200, townCloses)
	voters := addHonest(s, 40, townLastCall-3*time.Second, townLastCall)
	late := addHonest(s, 10, townCloses+time.Second, back+5*time.Second)
	s.Pass(townLastCall - 3*time.Second)
	for _, m := range s.Offices[leaf] {
		s.After(back-s.Now(), outages["kill"](m))
	}
	expectSaved(t, s, voters)
	expectNoneSaved(t, late)
}

func TestSlowVotersAreServedThoughTheRelaysStayAwayUntilTheHardStop(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	fillPoolForLastCall(s)
	voters, hardStop := addLastCrowd(s), townCloses+townMixing.Overtime
	for _, v := range voters[:11] {
		v.RoundTrip = 2500 * time.Millisecond
	}
	s.After(hardStop-2*time.Second, stopRelays(s))
	if s.Pass(hardStop + 500*time.Millisecond); s.Seal(leaf, 0) == nil {
		t.Fatal("there is no seal")
	}
	expectSaved(t, s, voters)
}

// The office is back so late that they would finish only after it, and the others are one short of the floor.
// Voters dial often just before the hard stop, so slow ones make up the floor in time if the office is back 4 s before it.
func TestSlowVotersCannotPutOffTheHardStop(t *testing.T) {
	t.Parallel()
	noneSaved := 0
	for seed := range uint64(16) {
		ahead := 4 * time.Second
		if seed >= 12 {
			ahead = 2 * time.Second
		}
		if saved := comeBackJustBeforeTheHardStop(t, seed, ahead); saved == 0 {
			noneSaved++
		} else if saved < townMixing.Floor {
			t.Errorf("seed %d: %d voters are saved, which is below the floor", seed, saved)
		}
	}
	if noneSaved == 0 {
		t.Error("the slow voters were in time with every seed")
	}
}

func comeBackJustBeforeTheHardStop(t *testing.T, seed uint64, ahead time.Duration) (saved int) {
	s := newTown(t, seed, 200, townCloses)
	voters, hardStop := addLastCrowd(s), townCloses+townMixing.Overtime
	for _, v := range voters[:11] {
		v.RoundTrip = slowLine
	}
	inTime := map[int]bool{} // the voters whose ballots reached a door by the hard stop
	s.Tap(func(e world.Event) {
		if framed(world.FrameIn, protocol.KindLodgements)(e) && s.Now() <= hardStop {
			inTime[e.Address] = true
		}
	})
	s.Pass(townLastCall - 4*time.Second)
	for _, m := range s.Offices[leaf] {
		s.After(hardStop-ahead-s.Now(), m.Pause())
	}
	if s.Pass(hardStop + 500*time.Millisecond - s.Now()); s.Seal(leaf, 0) == nil {
		t.Fatal("there is no seal")
	}
	s.Pass(longestWayBack)
	if finishVote(t, s); s.Seal(leaf, 0).Uncounted == 0 {
		t.Error("the seal does not say that the office could not count")
	}
	for _, v := range voters {
		if v.Results[0].State == voter.Saved {
			if saved++; !inTime[v.Number] {
				t.Errorf("seed %d: voter %d is saved, and came after the hard stop", seed, v.Number)
			}
		} else if code := refusalOf(v); code != protocol.HardStop && (code != protocol.Stranded || len(v.Cast) == 0) {
			t.Errorf("seed %d: voter %d ended with %+v", seed, v.Number, v.Results)
		}
	}
	return saved
}

// The replicas hear each other throughout, so only the voters can tell of the outage.
func TestVotersWhomTheNetworkKeptOutAreServed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newTown(t, seed, 200, townCloses)
		voters := addHonest(s, 70, townLastCall-12*time.Second, townLastCall)
		s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
			lost := map[voter.Link]bool{}
			return edited{session, func(e *voter.Effect) {
				if e.Action == voter.Dial && s.Now() < townLastCall+time.Second || e.Action == voter.Close && lost[e.Link] {
					e.Action, lost[e.Link] = 0, true
				}
			}}
		}
		s.Pass(townCloses + 30*time.Second)
		expectSaved(t, s, voters)
	}
}
