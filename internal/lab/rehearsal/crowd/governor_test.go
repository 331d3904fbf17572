package crowd

import "testing"

func TestProcessorsFollowTheBacklog(t *testing.T) {
	g := governor{processors: 32, most: 32}
	for _, phase := range []struct {
		name           string
		wants, offered float64 // cores
		looks, want    int
	}{
		{"quiet", 0.5, 32, calmLooks, leastProcessors},
		{"a burst", 100, 32, 4, 32},
		{"busy but not behind", 4, 32, 2 * calmLooks, 6},
		{"quiet again", 0.5, 32, 2 * calmLooks, leastProcessors},
		{"a burst on a full machine", 100, 1, 4, 32},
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
