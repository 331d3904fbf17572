package replica

import "testing"

func TestTermBelongsToTheFirstProcessThatClaimsIt(t *testing.T) {
	first, entry := note{position: position{term: 2}, life: 1}, note{position: position{term: 2, index: 7}, life: 1}
	m := memory{}.with(first).with(entry)
	for name, n := range map[string]note{
		"another's claim":  {position: position{term: 2}, life: 2},
		"another's entry":  {position: position{term: 2, index: 9}, life: 2},
		"an earlier term":  {position: position{term: 1, index: 9}, life: 1},
		"an earlier entry": {position: position{term: 2, index: 6}, life: 1},
	} {
		if got := m.with(n); got != (memory{known: true, claim: first, reached: entry}) {
			t.Errorf("%s leaves %+v", name, got)
		}
	}
}
