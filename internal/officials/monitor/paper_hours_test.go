package monitor_test

import (
	"strings"
	"testing"
	"time"

	"referendum/api"
)

// The pool has filled nearly as fast as it had to, so the rate alone gives no warning.
func TestAnyHeldBallotRaisesTheAlarmWellBeforeTheClose(t *testing.T) {
	r := closingIn(5*time.Minute, func(replica string, s *api.Status) bool {
		if s.Referenda[0].Phase = api.Open; strings.HasPrefix(replica, "O-1") {
			s.Referenda[0].Pool = &api.PoolStatus{Held: 29}
		}
		return true
	}, 2)
	wantText(t, r.poll(t, nil).View(0), "may miss the floor", "referendum extend --paper", "!Nothing needs to be done")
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
			wantText(t, r.poll(t, nil).View(0), c.want...)
		})
	}
}
