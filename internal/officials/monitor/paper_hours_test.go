package monitor_test

import (
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
)

// The pool has filled nearly as fast as it had to, so the rate alone gives no warning.
func TestAnyHeldBallotRaisesTheAlarmWellBeforeTheClose(t *testing.T) {
	r := closingIn(5*time.Minute, func(replica string, s *api.Status) bool {
		if s.Referenda[0].Phase = api.Open; strings.HasPrefix(replica, "O-1") {
			s.Referenda[0].Pool = &api.PoolStatus{Held: 29}
		}
		return true
	}, 2)
	r.Manifest().Referenda[0].PaperCloses = r.Manifest().Referenda[0].Closes
	wantText(t, r.poll(t, nil).View(0), "may miss the floor", "referendum extend --paper", "!Nothing needs to be done")
}

// An office refuses "extend --paper" in a vote that an earlier release froze, and where the plan has no paper_closes.
func TestNoExtensionIsAdvisedThatWouldBeRefused(t *testing.T) {
	for name, c := range map[string]struct {
		version   int
		left      time.Duration
		phase     api.Phase
		paperPoll bool
		want      string
	}{
		"no paper_closes":       {federation.LineageVersion, 5 * time.Minute, api.Open, false, "may miss the floor"},
		"an old vote":           {federation.LineageVersion - 1, 5 * time.Minute, api.Open, true, "may miss the floor"},
		"an old vote, on paper": {federation.LineageVersion - 1, -10 * time.Minute, api.Closed, true, "has missed the floor"},
	} {
		t.Run(name, func(t *testing.T) {
			r := closingIn(c.left, func(replica string, s *api.Status) bool {
				if s.Referenda[0].Phase = c.phase; strings.HasPrefix(replica, "O-1") {
					s.Referenda[0].Pool = &api.PoolStatus{Held: 11}
				}
				return true
			}, 2)
			if federationtest.MakeOlder(r.Manifest(), c.version); c.paperPoll {
				r.Manifest().Referenda[0].PaperCloses = time.Now().Add(time.Hour)
			}
			wantText(t, r.poll(t, nil).View(0), c.want, "!--paper")
		})
	}
}

func TestWhileThePaperPollsAreOpen(t *testing.T) {
	for name, c := range map[string]struct {
		held int
		want []string
	}{
		"no total is overdue":     {0, []string{"voting on paper goes on", "No count is published before", "Nothing needs to be done", "!held up"}},
		"a missed floor is named": {11, []string{"has missed the floor: 11 held ballots will be dropped", "referendum extend --paper", "!Nothing needs to be done"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := closingIn(-10*time.Minute, func(replica string, s *api.Status) bool {
				said := &s.Referenda[0]
				said.Phase, said.Embargoed, said.PaperCloses = api.Closed, true, time.Now().Add(time.Hour)
				if strings.HasPrefix(replica, "O-1") {
					said.Pool = &api.PoolStatus{Held: c.held}
				}
				return true
			}, 2)
			r.Manifest().Referenda[0].PaperCloses = time.Now().Add(time.Hour)
			wantText(t, r.poll(t, nil).View(0), c.want...)
		})
	}
}
