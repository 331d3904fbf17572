package monitor_test

import (
	"strings"
	"testing"
	"time"

	"referendum/api"
)

// The vote lasts an hour. One office is in a phase that the time rules out, and all clocks are right.
func TestAnOfficeWhoseStateContradictsTheTimeRaisesTheAlarm(t *testing.T) {
	for _, c := range []struct {
		left   time.Duration // until the closing time
		office string
		phase  api.Phase
		want   []string
	}{
		{30 * time.Minute, "O-1", api.Sealed, []string{"Voting has stopped at 1 of 2", "it has closed rail", "!Every municipal office"}},
		{30 * time.Minute, "O-1", api.Closed, []string{"Voting has stopped at 1 of 2", "it has closed rail"}},
		{30 * time.Minute, "TOP", api.Sealed, []string{"it has closed rail"}},
		{30 * time.Minute, "O-1", api.Pending, []string{"Voting has stopped at 1 of 2", "it has not opened rail"}},
		{2 * time.Hour, "O-1", api.Open, []string{"it has opened rail"}},
		{-12 * time.Hour, "O-1", api.Open, []string{"it has not closed rail"}},
	} {
		for _, contradicts := range []bool{true, false} {
			v := closingIn(c.left, func(name string, s *api.Status) bool {
				if contradicts && strings.HasPrefix(name, c.office) {
					s.Referenda[0].Phase = c.phase
				}
				return true
			}, 2).poll(t, nil).View(0)
			if v.Verdict.Alarm != contradicts {
				t.Errorf("%+v, contradicted (%t): the verdict is %+v", c, contradicts, v.Verdict)
			}
			if contradicts {
				wantText(t, v, append(c.want, "is wrong: Office "+c.office, "with a time server", "!Nothing needs to be done")...)
			}
		}
	}
}
