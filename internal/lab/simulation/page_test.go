package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

// onPage puts some voters on one web page, on a line with some round trip.
func onPage(voters []*simulation.Voter, roundTrip time.Duration) {
	for _, v := range voters {
		v.Household, v.RoundTrip = func() voter.Household { return voter.Household{Votes: len(voters), Opened: time.Hour} }, roundTrip
	}
}

// addHousehold sends the voters of one page, a gap apart from some time on.
func addHousehold(s *simulation.Simulation, votes int, from, gap, roundTrip time.Duration) (voters []*simulation.Voter) {
	for i := range votes {
		voters = append(voters, arriving(s, from+time.Duration(i)*gap, roundTrip))
	}
	onPage(voters, roundTrip)
	return voters
}

// The reloads fall before the last run, in its run, and while its entry is held.
func TestAReloadAtLastCallCostsNoVote(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, timing.SlowLine} {
		for at := -2 * time.Second; at < 3*time.Second; at += 400 * time.Millisecond {
			t.Run(fmt.Sprintf("%v, at %v", roundTrip, at), func(t *testing.T) {
				t.Parallel()
				s := newBusyTown(t, 1, 200, townCloses)
				voters := addLastCrowd(s)
				keepCrowdComing(s, townLastCall-9*time.Second, townLastCall-3*time.Second)
				ann := addHousehold(s, 1, townLastCall-9*time.Second, 0, roundTrip)[0]
				ann.Returns = 2*time.Second + 6*roundTrip
				s.After(townLastCall+at, ann.Reload)
				expectSaved(t, s, append(voters, ann))
				expectSeal(t, s, 0, len(voters)+1, 0)
			})
		}
	}
}

// Their browser lets them back one by one, the last long after the closing time.
func TestAHouseholdOnASlowLineIsServedThroughAFailover(t *testing.T) {
	t.Parallel()
	for name, fault := range outages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTown(t, 1, 200, townCloses)
			voters := addHonest(s, 40, townLastCall-6*time.Second, townLastCall-4*time.Second)
			household := addHousehold(s, 6, townLastCall-8*time.Second, 0, timing.SlowLine)
			s.After(townLastCall-2*time.Second, func() {
				s.After(35*time.Second, fault(s.Leader(leaf)))
				for i, v := range household {
					v.Returns = time.Duration(i) * 3 * timing.SlowLine
					v.Vanish()
				}
			})
			expectSaved(t, s, append(voters, household...))
			expectSeal(t, s, 0, len(voters)+len(household), 0)
		})
	}
}

func TestAPageThatKeepsReloadingHoldsNoOfficeOpen(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	voters := addLastCrowd(s)
	for _, v := range addHousehold(s, 2, townLastCall-time.Second, 0, 100*time.Millisecond) {
		v.Returns = time.Second
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Joined {
				s.After(0, v.Reload)
			}
		}
	}
	s.Run(townCloses + 15*time.Second - s.Now())
	for _, v := range voters {
		if !hasVoted(v) {
			t.Fatalf("voter %d has no receipt 15 s after the closing time", v.Number)
		}
	}
}

// A queuedSession began some time before its browser's queue let it dial.
type queuedSession struct {
	simulation.Session
	waited time.Duration
}

func (q queuedSession) Start(now time.Duration) []voter.Effect {
	return q.date(q.Session.Start(now))
}

func (q queuedSession) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	return q.date(q.Session.Frame(now, link, frame))
}

func (q queuedSession) Timer(now time.Duration) []voter.Effect { return q.date(q.Session.Timer(now)) }

// date adds that time to each join.
func (q queuedSession) date(effects []voter.Effect) []voter.Effect {
	for i, e := range effects {
		if kind, body := protocol.Split(e.Data); kind == protocol.KindJoin && (e.Action == voter.Dial || e.Action == voter.Send) {
			join := must.Get(protocol.ParseJoin(body))
			join.Waited += q.waited
			effects[i].Data = join.Frame()
		}
	}
	return effects
}

// They cast while the office is down, so it has met none of them.
func TestAHouseholdThatCastsInAnOutageIsServed(t *testing.T) {
	t.Parallel()
	const cast, over = townLastCall - time.Second, townLastCall + time.Second
	s := newTown(t, 1, 200, townCloses)
	voters := addHonest(s, 40, townLastCall-6*time.Second, townLastCall-4*time.Second)
	for _, m := range s.Offices[leaf] {
		s.After(townLastCall-2*time.Second, m.Kill)
		s.After(over, m.Start)
	}
	household := addHousehold(s, 6, over, 3*timing.SlowLine, timing.SlowLine)
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v.Household == nil {
			return session
		}
		return queuedSession{session, s.Now() - cast}
	}
	expectSaved(t, s, append(voters, household...))
}
