package server

import (
	"testing"
	"time"
)

func TestOnlyABusyReplicaSpendsMemoryAndNeverMuch(t *testing.T) {
	const small = 2 << 20
	p := newPacer(false)
	for _, c := range []struct {
		what  string
		cycle time.Duration
		times int
		live  uint64
		want  int
	}{
		{"one burst", time.Millisecond, 3, small, calmGrowth},
		{"a trickle", 5 * time.Second, 20, small, calmGrowth},
		{"a rush", 200 * time.Millisecond, 5, small, busyGrowth},
		{"a rush with a large heap", time.Second, 1, maxGarbage - small, 100},
		{"a rush with a huge heap", time.Second, 1, 100 * maxGarbage, leastGrowth},
		{"after the rush", 2 * time.Minute, 3, small, calmGrowth},
	} {
		var got int
		for range c.times {
			got = p.growth(c.cycle, c.live)
		}
		if got != c.want {
			t.Errorf("%s: the heap may grow by %d%%, want %d%%", c.what, got, c.want)
		}
	}
}
