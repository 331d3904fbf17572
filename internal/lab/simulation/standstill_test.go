package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/timing"
	"referendum/voter"
)

// A frozen session stands still for a span. Its timer then rings before it reads what has come meanwhile.
type frozen struct {
	simulation.Session
	from, to time.Duration
	unread   []func() []voter.Effect
}

func (f *frozen) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	if now < f.from || now > f.to {
		return f.Session.Frame(now, link, frame)
	}
	f.unread = append(f.unread, func() []voter.Effect { return f.Session.Frame(f.to, link, frame) })
	return []voter.Effect{{Action: voter.SetTimer, At: f.to}}
}

func (f *frozen) Timer(now time.Duration) []voter.Effect {
	if now >= f.from && now < f.to {
		return []voter.Effect{{Action: voter.SetTimer, At: f.to}}
	}
	effects := f.Session.Timer(now)
	for ; len(f.unread) > 0; f.unread = f.unread[1:] {
		effects = append(effects, f.unread[0]()...)
	}
	return effects
}

const stoodStill = 3700 * time.Millisecond

// lineStandsStill has 20 voters wait at a door through a standstill of their own, just after last call.
// It notes those who give a connection up.
func lineStandsStill(s *simulation.Simulation, door int) (gaveUp map[int]bool) {
	from := s.Now() + townLastCall + timing.Tick
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return &frozen{Session: sideDoor(session, door), from: from, to: from + stoodStill}
	}
	gaveUp = map[int]bool{}
	for _, v := range addHonest(s, 20, townLastCall-3*time.Second, townLastCall-time.Second) {
		v.Watch = func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Retrying {
				gaveUp[v.Number] = true
			}
		}
	}
	return gaveUp
}

func TestAStandstillOfAllSendsNobodyAway(t *testing.T) {
	t.Parallel()
	for door := range 3 {
		t.Run(fmt.Sprint("at door ", door), func(t *testing.T) {
			s := newTown(t, 1, 200, townCloses)
			gaveUp := lineStandsStill(s, door)
			s.Pass(townLastCall + timing.Tick)
			for _, office := range s.Offices {
				for _, m := range office {
					s.After(stoodStill, m.Pause())
				}
			}
			if s.Pass(stoodStill + 2*timing.CatchUp); len(gaveUp) > 0 {
				t.Errorf("%d voters gave their connections up", len(gaveUp))
			}
			expectTold(t, s, s.Voters)
		})
	}
}

func TestAVoterWhoStoodStillSoonGivesUpADeadDoor(t *testing.T) {
	t.Parallel()
	s := newTown(t, 1, 200, townCloses)
	gaveUp := lineStandsStill(s, 2)
	s.Pass(townLastCall)
	s.Offices[leaf][2].CutPower()
	s.Pass(timing.Tick + stoodStill + timing.CatchUp + timing.Slack)
	if len(gaveUp) != len(s.Voters) {
		t.Errorf("only %d of %d voters have left it", len(gaveUp), len(s.Voters))
	}
}

func TestAWokenLeaderThatIsCutOffHoldsNoSlowVoter(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{sec / 3, 2 * sec / 3, sec, 6 * sec / 5} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := newTownOf(t, 3)
			town := s.Offices[leaf]
			for _, v := range addHonest(s, 40, townLastCall-9*sec, townLastCall-8*sec) {
				v.RoundTrip = sec / 100
			}
			fetchesKeys(s, arriving(s, townLastCall-4*roundTrip-sec/3, roundTrip))
			s.After(townLastCall-1300*time.Millisecond, func() { cutApart(s, town[:1], town[1:], 20*sec) })
			s.After(townLastCall-sec/10, func() { s.After(5*sec/4, town[0].Pause()) })
			expectSaved(t, s, s.Voters)
		})
	}
}
