package server

import (
	"runtime"
	"testing"
	"time"

	"referendum/internal/base/self"
)

func TestABusyReplicaTakesMoreProcessorsAndKeepsThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p := processors{taken: 1, most: 8}
	// An hour's window dwarfs the time that this test really uses.
	for _, c := range []struct{ percent, want int }{{20, 1}, {90, 3}, {0, 3}, {290, 8}} {
		p.since, p.cpu = 0, self.CPU()-time.Hour*time.Duration(c.percent)/100
		if p.fit(time.Hour); runtime.GOMAXPROCS(0) != c.want {
			t.Errorf("at %d%% of a core it has %d processors, want %d", c.percent, runtime.GOMAXPROCS(0), c.want)
		}
	}
}

func TestOnlyABusyServerLetsGarbagePileUp(t *testing.T) {
	for _, c := range []struct{ room, live, want int }{{1 << 20, 0, 100}, {1 << 20, 8 << 20, 100}, {400 << 20, 50 << 20, 800}, {400 << 20, 512 << 20, 100}, {400 << 20, 1 << 30, 25}, {400 << 20, 2 << 30, 12}} {
		if got := percentFor(float64(c.room), uint64(c.live)); got != c.want {
			t.Errorf("%+v gave %d", c, got)
		}
	}
}
