package simulation_test

// This file has outages of the voters' network that leave only a faint sign. With the default times the seal must have a mark.

import (
	"fmt"
	"testing"
	"time"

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
