package setup

import (
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
)

func TestEveryPlanHasTwelveMinutesAfterLastCall(t *testing.T) {
	for text, want := range map[string]string{
		"version = 1": "12m0s", "version = 2": "12m0s", "version = 3": "12m0s", "version = 4": "12m0s",
		"version = 4\n[mixing]\nlast_call = \"9s\"": "9s",
	} {
		if p, err := parsePlan([]byte(text)); err != nil || p.Mixing.LastCall != want {
			t.Errorf("%q: got %+v, %v", text, p, err)
		}
	}
}

func TestAPlanMayNameTheVotersDeadline(t *testing.T) {
	zone := must.Get(time.LoadLocation("Europe/Zurich"))
	for times, want := range map[string]string{
		"deadline = 2031-03-02T20:00:00":                               "2031-03-02T19:12:00Z",
		"closes = 2031-03-02T20:00:00":                                 "2031-03-02T19:00:00Z",
		"deadline = 2031-03-30T01:55:00":                               "2031-03-30T01:07:00Z", // the clocks go forward in between
		"deadline = 2031-03-02T20:00:00\ncloses = 2031-03-02T20:12:00": "both deadline and closes",
		"deadline = 2031-03-02T08:00:00":                               "leaves no time to vote",
		`deadline = "in the evening"`:                                  "deadline",
	} {
		p := must.Get(parsePlan([]byte("version = 4\n[[referendum]]\nopens = 2031-03-02T08:00:00\n" + times)))
		var ref federation.DraftReferendum
		err := p.Referenda[0].setTimes(&ref, usualLastCall, zone)
		got := ref.Closes.UTC().Format(time.RFC3339)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) || err == nil && ref.Firm != strings.HasPrefix(times, "deadline") {
			t.Errorf("%q: got %s, want %s, and it is firm: %v", times, got, want, ref.Firm)
		}
	}
}

func TestAPlanHasAPatienceOfTenSecondsUnlessItNamesOne(t *testing.T) {
	for text, want := range map[string]string{"version = 1": "10s", "version = 4": "10s", "version = 4\n[mixing]\npatience = \"3.5s\"": "3.5s"} {
		if p, err := parsePlan([]byte(text)); err != nil || p.Mixing.Patience != want {
			t.Errorf("%q: got %+v, %v", text, p, err)
		}
	}
}
