package simulation_test

// This file has punctual voters who get through one by one, as behind a link that is too narrow for them.

import (
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
)

// trickle has 160 voters begin in time, and lets one more of them through in each second after last call.
func trickle(t *testing.T, lastCall, overtime time.Duration) *simulation.Simulation {
	mixing := townMixing
	mixing.LastCall, mixing.Overtime = lastCall, overtime
	s := townMixedBy(t, 1, 400, mixing, hours{0, townLastCall + lastCall})
	s.FillPool(leaf, 0, sec)
	cuts := map[*simulation.Voter]*int{}
	for i, v := range addHonest(s, 160, townLastCall-4*sec, townLastCall) {
		cuts[v] = new(1)
		s.After(townLastCall+time.Duration(i)*sec-s.Now(), func() { *cuts[v] = 0 })
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if cuts[v] == nil {
			return session
		}
		return newDeaf(session, cuts[v])
	}
	return s
}

// hideTheLull has voters on another network get through around last call.
func hideTheLull(s *simulation.Simulation) {
	for at := townLastCall - 5*sec; at < townCloses-sec; at += sec / 2 {
		arriving(s, at, 20*time.Millisecond)
	}
}

// No door has dropped a dial, so the office has only its voters' word that it could not take them all.
func TestAnOfficeThatStopsOnATrickleSaysThatItCouldNotCount(t *testing.T) {
	t.Parallel()
	s := trickle(t, time.Minute, time.Minute)
	hideTheLull(s)
	s.Pass(townLastCall + 2*time.Minute + 3*sec)
	if seal := s.Seal(leaf, 0); seal.Uncounted == 0 {
		t.Errorf("%d are counted, and the seal has cut-short %d, and nobody uncounted", seal.Tokens, seal.CutShort)
	}
}

// One follower's door says all the time that it is full. That is a mere report, which holds the doors for 100 s.
func TestAReportThatRunsOutDoesNotExplainATrickle(t *testing.T) {
	t.Parallel()
	s := trickle(t, townMixing.LastCall, 3*time.Minute)
	hideTheLull(s)
	s.Pass(5 * sec)
	follower := (s.Leader(leaf).ID.Replica + 1) % 3
	s.Offices[leaf][follower].Overload = dropsDials
	s.Pass(townCloses + 3*time.Minute)
	expectSaved(t, s, s.Voters)
}

// The office takes all who come within a way back for the voters of that lull.
func TestATrickleBehindALullIsServedOrMarksTheSeal(t *testing.T) {
	known.Bug(t, "outage-without-a-trace", `only \d+ of 160 are counted, and the seal has no mark`)
	t.Parallel()
	s := trickle(t, townMixing.LastCall, 3*time.Minute)
	s.Pass(townCloses + 3*time.Minute + 3*sec)
	if seal := s.Seal(leaf, 0); saved(s) < len(s.Voters) && !seal.IsMarked() {
		t.Errorf("only %d of %d are counted, and the seal has no mark", saved(s), len(s.Voters))
	}
}
