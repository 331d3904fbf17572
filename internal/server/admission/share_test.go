package admission

import (
	"testing"
	"time"
)

func TestOnlyABusyLeaderPassesVotersOn(t *testing.T) {
	for name, c := range map[string]struct {
		dials, readerEvery int // in a second
		part               float64
		want               int
	}{
		"a calm one":                  {busyDials - 1, 0, 0.5, 0},
		"a busy one":                  {200, 0, 0.5, 100},
		"one that voters expect":      {200, 0, 0, 0},
		"one with readers among them": {200, 4, 0.5, 100},
		"one that has only readers":   {200, 1, 0.5, 0},
	} {
		var d divider
		var passedOn int
		for i := range 3 * c.dials {
			now := time.Duration(i) * time.Second / time.Duration(c.dials)
			isVoter := c.readerEvery == 0 || i%c.readerEvery != 0
			if d.passesOn(now, c.part, func() bool { return isVoter }) && now >= 2*time.Second {
				passedOn++
			}
		}
		if passedOn != c.want {
			t.Errorf("%s passed %d on in a second, want %d", name, passedOn, c.want)
		}
		if d.passesOn(time.Minute, c.part, func() bool { return true }) {
			t.Errorf("%s passed one on after a lull", name)
		}
	}
}

func TestALeaderWhoseNetworkIsFullHasHalfAsManyAsAnotherDoor(t *testing.T) {
	const part = 1000
	for name, c := range map[string]struct {
		gate, others int
		leads        bool
		want         int
	}{
		"a leader with room":           {1 << 30, 100, true, part},
		"a full one":                   {300, 100, true, 50},
		"a fuller one":                 {30, 100, true, 30},
		"one whose followers are shut": {300, 0, true, leastShare},
		"a follower":                   {300, 0, false, 300},
	} {
		a := New(Config{Part: func() int { return part }, Share: func() (float64, int, bool) { return 0, c.others, c.leads }})
		if got := a.windowBehind(c.gate); got != c.want {
			t.Errorf("%s has a window of %d, want %d", name, got, c.want)
		}
	}
}
