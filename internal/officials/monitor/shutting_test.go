package monitor_test

import (
	"strings"
	"testing"
	"time"

	"referendum/api"
)

func TestItSaysWhenAnExtensionIsWorthOrdering(t *testing.T) {
	const advice, calm = "O-1: It stays open for those who began by the deadline", "Nothing needs to be done"
	for name, c := range map[string]struct {
		from, to time.Duration // from now, which is 5 s after last call
		owes     bool
		want     []string
	}{
		"an outage that goes on":           {-time.Minute, 0, true, []string{advice, "unable to reach it for 1m0s", `"cut-off"`}},
		"one that has been made up":        {-time.Minute, -20 * time.Second, false, []string{advice, "unable to reach it for 40s"}},
		"a failover":                       {-6 * time.Second, -4 * time.Second, true, []string{calm}},
		"one that has only met latecomers": {0, time.Minute, false, []string{calm}},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Now()
			r := closingIn(3*time.Second, func(replica string, s *api.Status) bool {
				if s.Referenda[0].Phase = api.Open; strings.HasPrefix(replica, "O-1") {
					s.Referenda[0].Shutting = &api.ShuttingStatus{
						Interruptions: []api.Interruption{{Cause: "cut-off", From: now.Add(c.from), To: now.Add(c.to)}}, Owes: c.owes,
					}
				}
				return true
			}, 2)
			wantText(t, r.poll(t, nil).View(0), c.want...)
		})
	}
}

func TestItNamesTheTownWhoseInterruptionHoldsTheTotal(t *testing.T) {
	r := closingIn(-5*time.Second, func(replica string, s *api.Status) bool {
		switch q := &s.Referenda[0]; {
		case strings.HasPrefix(replica, "O-1"):
			q.Phase, q.Shutting = api.Open, &api.ShuttingStatus{Shuts: time.Now().Add(time.Minute), Owes: true}
		case strings.HasPrefix(replica, "O-2"):
			q.Phase, q.Embargoed = api.Closed, true
		default:
			q.Phase, q.WaitsFor = api.Closed, []string{"O-1", "O-2"}
		}
		return true
	}, 2)
	wantText(t, r.poll(t, nil).View(0), "O-1", "stays open after an interruption, until")
}

func TestItNamesATownThatHasFallenSilentBeforeTheDeadline(t *testing.T) {
	const calm = "Nothing needs to be done"
	for name, c := range map[string]struct {
		voted  uint64 // in the hour since the opening
		silent time.Duration
		want   []string
	}{
		"a busy town":         {100, 20 * time.Minute, []string{"O-1: Its voters' network may have failed without a sign", "about 50 would have come"}},
		"a quiet one":         {30, 20 * time.Minute, []string{calm}},
		"a moment of silence": {3000, time.Minute, []string{calm}},
		"most have voted":     {9970, 20 * time.Minute, []string{"about 30 would have come"}},
	} {
		t.Run(name, func(t *testing.T) {
			last := time.Now().Add(-c.silent)
			r := closingIn(3*time.Second, func(replica string, s *api.Status) bool {
				q := &s.Referenda[0]
				if q.Phase = api.Open; strings.HasPrefix(replica, "O-1") {
					q.TokensIssued, q.Shutting = c.voted, &api.ShuttingStatus{LastVoter: last}
				}
				return true
			}, 2)
			r.Manifest().Offices[r.Office("O-1")].Electorate = 10_000
			wantText(t, r.poll(t, nil).View(0), c.want...)
		})
	}
}
