package check

import (
	"slices"
	"strings"
	"testing"
)

func TestAwaitingATurnExcusesOnlyWhatItCanCause(t *testing.T) {
	const near, far = hardStop - recovery + 1, hardStop - recovery - 1
	uncounted, cutShort := func(v *vote) { v.uncounted = 78 }, func(v *vote) { v.cutShort = 1 }
	for name, c := range map[string]struct {
		plant           func(*vote)
		began, uncalled float64
		want            string // in a violation, or empty if there is to be none
	}{
		"a mark, after a wait near the hard stop":  {uncounted, 3, near, ""},
		"a mark, after an earlier wait":            {uncounted, 3, far, "nothing kept anyone out"},
		"a mark, after a latecomer's wait":         {uncounted, lastCall + 1, near, "nothing kept anyone out"},
		"a lost voter, owned up":                   {func(v *vote) { v.unlist(); uncounted(v) }, 3, near, ""},
		"a lost voter, and no mark":                {(*vote).unlist, 3, near, "in no count"},
		"a lost voter who was called in good time": {func(v *vote) { v.unlist(); uncounted(v) }, 3, far, "in no count"},
		"cut short, after a wait":                  {cutShort, 3, 3.5, ""},
		"cut short, with no wait":                  {cutShort, 3, 0, "its wait was cut short"},
		"cut short, after a far later turn":        {cutShort, lastCall + 11, lastCall + 12, "its wait was cut short"},
		"left behind, once she has been called":    {func(v *vote) { v.joinFirst(); v.voters[members].Events[joined].At = 3 }, opens, 2.5, "left them behind"},
	} {
		v := soundVote()
		c.plant(v)
		v.voters[members].Began, v.voters[members].Uncalled = c.began, c.uncalled
		found, _ := v.judge(t)
		if c.want == "" && len(found) > 0 || c.want != "" && !slices.ContainsFunc(found, func(line string) bool { return strings.Contains(line, c.want) }) {
			t.Errorf("%s: %q, want %q", name, found, c.want)
		}
	}
}
