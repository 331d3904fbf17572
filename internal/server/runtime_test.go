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
	for _, c := range []struct{ percent, want int }{{20, 1}, {60, 1}, {90, 3}, {0, 3}, {290, 8}} {
		p.since, p.cpu = 0, self.CPU()-time.Hour*time.Duration(c.percent)/100
		if p.fit(time.Hour); runtime.GOMAXPROCS(0) != c.want {
			t.Errorf("at %d%% of a core it has %d processors, want %d", c.percent, runtime.GOMAXPROCS(0), c.want)
		}
	}
}

func TestASpareProcessorTakesNoJobAndIsGivenBack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	p := processors{taken: 1, most: 8}
	for _, want := range []int{2, 1} {
		if p.keepSpare(want == 2); runtime.GOMAXPROCS(0) != want || p.forJobs() != 1 {
			t.Errorf("it has %d processors, and %d for jobs; want %d and 1", runtime.GOMAXPROCS(0), p.forJobs(), want)
		}
	}
}

func TestTheMonitorIsDrowsyOnlyWhileItsReplicaIsCalmAndSyncsLittle(t *testing.T) {
	var m monitor
	for _, c := range []struct {
		isCalm bool
		syncs  int
		want   bool
	}{{true, 5, true}, {true, 50, false}, {true, 0, true}, {false, 0, false}} {
		for range c.syncs {
			m.noteWork(time.Second)
		}
		if m.fit(c.isCalm, time.Second); m.isDrowsy() != c.want {
			t.Errorf("%+v gave the opposite", c)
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
