package crowd

import "testing"

func TestProcessorsFollowTheCoresThatAProcessGets(t *testing.T) {
	g := governor{processors: 32, most: 32}
	for _, phase := range []struct {
		name           string
		wants, offered float64 // cores
		looks, want    int
	}{
		{"quiet", 0.5, 32, calmLooks, leastProcessors},
		{"a burst", 100, 32, 7, 32},
		{"quiet again", 0.5, 32, 2 * calmLooks, leastProcessors},
		{"a burst on a full machine", 100, 4, 20, 6},
	} {
		for range phase.looks {
			gets := min(phase.wants, phase.offered, float64(g.processors))
			g.look(gets, int(10*(phase.wants-gets)))
		}
		if g.processors != phase.want {
			t.Errorf("%s: %d processors, want %d", phase.name, g.processors, phase.want)
		}
	}
}
