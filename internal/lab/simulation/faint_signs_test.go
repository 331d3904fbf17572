package simulation_test

// This file has outages of the voters' network that leave only a faint sign. With the default times the seal must have a mark.

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/voter"
)

const faintFails = townLastCall - 4*sec

// quietTown has the default times and a full pool, so that each further voter is asked to lodge at once.
// Its last voters come just before faintFails.
func quietTown(t *testing.T, inFlight int) (s *simulation.Simulation, last []*simulation.Voter) {
	s = townCalling(t, defaultLastCall)
	s.FillPool(leaf, 0, sec)
	for range inFlight {
		last = append(last, arriving(s, faintFails-180*time.Millisecond, 100*time.Millisecond))
	}
	return s, last
}

// dropOut has some voters leave for good when they are asked to lodge.
func dropOut(voters []*simulation.Voter) {
	for _, v := range voters {
		v.Silent, v.Watch = false, func(v *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Lodging {
				v.Quit()
			}
		}
	}
}

// fallSilent has their lodgements go missing on connections that stay open, as behind a proxy that hangs.
func fallSilent(s *simulation.Simulation, voters []*simulation.Voter) {
	cuts := 0
	for _, v := range voters {
		v.Watch = func(_ *simulation.Voter, p voter.Progress) {
			if p.Stage == voter.Lodging {
				cuts = 1
			}
		}
	}
	s.After(defaultCloses+3*sec, func() { cuts = 0 })
	s.WrapSession = func(_ *simulation.Voter, session simulation.Session) simulation.Session {
		return newDeaf(session, &cuts)
	}
}

func expectMark(t *testing.T, s *simulation.Simulation, want bool) {
	t.Helper()
	s.Pass(defaultCloses + 3*sec - s.Now())
	finishVote(t, s)
	if expectClosedBy(t, s, 0, defaultCloses+2*sec); (s.Seal(leaf, 0).CutShort > 0) != want {
		t.Errorf("the seal is to have a mark: %v, and it lists %v", want, s.Seal(leaf, 0).Evening)
	}
}

func TestAFaintSignMarksTheSealIfNobodyIsHeardAfterIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		voters int
		sign   func(*simulation.Simulation, []*simulation.Voter)
	}{
		"one is cut off":  {1, func(s *simulation.Simulation, _ []*simulation.Voter) { cutVoters(s, faintFails, defaultCloses+3*sec) }},
		"two hang up":     {2, func(_ *simulation.Simulation, last []*simulation.Voter) { dropOut(last) }},
		"two fall silent": {2, fallSilent},
	} {
		for _, failover := range []time.Duration{0, townLastCall + time.Minute} {
			t.Run(fmt.Sprint(name, " ", failover), func(t *testing.T) {
				t.Parallel()
				s, last := quietTown(t, c.voters)
				if c.sign(s, last); failover != 0 {
					failOver(s, failover)
				}
				expectMark(t, s, true)
			})
		}
	}
}

func TestOneVoterWhoIsHeardEndsTheDoubtOfAFaintSign(t *testing.T) {
	t.Parallel()
	s, last := quietTown(t, 2)
	dropOut(last)
	arriving(s, townLastCall+5*time.Minute, 20*time.Millisecond)
	expectMark(t, s, false)
}

func TestALastDropoutIsNoSignOfAnOutage(t *testing.T) {
	t.Parallel()
	s, last := quietTown(t, 1)
	dropOut(last)
	expectMark(t, s, false)
}

// The network is back just before the closing time. The only one who gets in by then has waited for a second, or since before the lull.
func TestAnyWordOfALullMarksTheSeal(t *testing.T) {
	t.Parallel()
	for _, waited := range []time.Duration{sec, defaultCloses} {
		s, _ := quietTown(t, 1)
		first := arriving(s, defaultCloses-2*sec, 20*time.Millisecond)
		s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
			if v == first {
				return boaster(session, min(waited, defaultCloses-10*sec))
			}
			return session
		}
		expectMark(t, s, true)
	}
}

// The office misses a dropout only some seconds after she has gone. The voter who got through meanwhile is its last news.
func TestAVoterWhoIsHeardBeforeADropoutIsMissedEndsTheDoubt(t *testing.T) {
	t.Parallel()
	t.Run("one is cut off", func(t *testing.T) {
		s, _ := quietTown(t, 1)
		cutVoters(s, faintFails, defaultCloses+3*sec, arriving(s, faintFails+2*sec, 20*time.Millisecond))
		expectMark(t, s, false)
	})
	t.Run("two fall silent", func(t *testing.T) {
		s, last := quietTown(t, 2)
		for _, v := range last {
			v.Silent, v.Returns = true, defaultCloses
			v.Watch = func(v *simulation.Voter, p voter.Progress) {
				if p.Stage == voter.Lodging && s.Now() < townLastCall {
					v.Vanish()
				}
			}
		}
		arriving(s, faintFails+sec, 20*time.Millisecond)
		s.Pass(defaultCloses)
		expectMark(t, s, false)
	})
}

// The log has no last voter, since she was heard over a minute before last call.
func TestAFailoverKeepsAFaintSignFromBeforeTheEvening(t *testing.T) {
	t.Parallel()
	const lastCall = 2 * time.Minute
	mixing := townMixing
	mixing.LastCall = defaultLastCall
	s := townMixedBy(t, 1, 400, mixing, hours{0, lastCall + defaultLastCall})
	s.FillPool(leaf, 0, sec)
	arriving(s, faintFails-180*time.Millisecond, 100*time.Millisecond)
	cutVoters(s, faintFails, lastCall+defaultLastCall+3*sec)
	failOver(s, lastCall+time.Minute)
	s.Pass(lastCall + defaultLastCall + 3*sec)
	if finishVote(t, s); s.Seal(leaf, 0).CutShort == 0 {
		t.Errorf("the seal has no mark, and lists %v", s.Seal(leaf, 0).Evening)
	}
}

// Five come each second, and the default patience has each lodge at once. So the outage cuts off only one, and it outlasts the closing time.
func TestABusyTownThatStopsDeadWaitsForItsVoters(t *testing.T) {
	t.Parallel()
	for _, failsOver := range []bool{false, true} {
		t.Run(fmt.Sprint(failsOver), func(t *testing.T) {
			t.Parallel()
			mixing := townMixing
			mixing.LastCall, mixing.Patience = defaultLastCall, defaultPatience
			s := townMixedBy(t, 1, 400, mixing, hours{0, defaultCloses})
			s.FillPool(leaf, 0, sec)
			for at := 3 * sec; at < townLastCall; at += sec / 5 {
				if at < faintFails-sec || at > faintFails {
					arriving(s, at, 20*time.Millisecond)
				}
			}
			arriving(s, faintFails-180*time.Millisecond, 100*time.Millisecond)
			cutVoters(s, faintFails, defaultCloses+time.Minute)
			if failsOver {
				failOver(s, townLastCall+time.Minute)
			}
			s.Pass(defaultCloses + time.Minute)
			expectSaved(t, s, s.Voters)
		})
	}
}

var ordinaryEvenings = flag.Bool("ordinary-evenings", false, "play TestOrdinaryEvenings")

// TestOrdinaryEvenings is the measurement of journal/faint-signs.md. Voters come until last call, and nobody after it. The
// packets of one in fifty stop for good while she votes, and nothing else goes wrong. It logs whether the seal has a mark.
func TestOrdinaryEvenings(t *testing.T) {
	if !*ordinaryEvenings {
		t.Skip("it needs -ordinary-evenings")
	}
	closeSeeds.Each(t, func(t *testing.T, seed uint64) {
		mixing := townMixing
		mixing.LastCall, mixing.Overtime, mixing.Patience = 2*time.Minute, 30*sec, defaultPatience
		s := townMixedBy(t, seed, 400, mixing, hours{0, townLastCall + mixing.LastCall})
		s.FillPool(leaf, 0, sec)
		perSecond := []int{1, 5}[seed%2]
		for _, v := range addHonest(s, 10*perSecond, townLastCall-10*sec, townLastCall) {
			if s.Chance(0.02) {
				s.After(v.Arrives+s.Between(3*v.RoundTrip/2, 3*v.RoundTrip), func() { s.CutVoter(v.Number) })
			}
		}
		s.Pass(townLastCall + mixing.LastCall + mixing.Overtime + 3*sec)
		seal := s.Seal(leaf, 0)
		t.Logf("EVENING seed=%d per-second=%d marked=%t late=%v %v", seed, perSecond, seal.IsMarked(), closedAfter(s, townLastCall+mixing.LastCall), seal.Evening.Since(federationtest.Opens))
	})
}
