package setup

import (
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

// Zurich's clocks go forward on the morning of the close.
func TestAPlansTimesAreThoseOfItsZonesClocks(t *testing.T) {
	f := federationtest.New(federationtest.Flat(600))
	for _, closes := range []string{"2031-03-30T12:00:00", `"2031-03-30T12:00:00"`, "2031-03-30T12:00:00+02:00"} {
		m := must.Get(freezePlan(f, strings.Replace(zonedPlan, "2031-03-30T12:00:00", closes, 1)))
		ref := m.Referenda[0]
		if got := m.FormatTime(ref.Opens) + " to " + m.FormatTime(ref.Closes); got != "2031-03-10 08:00:00 CET to 2031-03-30 12:00:00 CEST" {
			t.Errorf("%s gave %s", closes, got)
		}
	}
	for _, edit := range []struct{ from, to, want string }{
		{"12:00:00", "12:00:00+01:00", "is 2031-03-30 13:00:00 CEST in Europe/Zurich"},
		{"12:00:00", "02:30:00", "never comes"},
		{"03-30T12:00", "10-26T02:30", "comes twice"},
		{"2031-03-30T12:00:00", `""`, "must be a date and time"},
		{"Europe/Zurich", "Zurich", "not the name of a time zone"},
		{"Europe/Zurich", "Local", "not the name of a time zone"},
		{`time_zone = "Europe/Zurich"`, "", "must name the vote's time zone"},
	} {
		_, err := freezePlan(f, strings.Replace(zonedPlan, edit.from, edit.to, 1))
		wantError(t, err, edit.want)
	}
}
