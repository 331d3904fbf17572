package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/transport"
)

// With this many connections, 4 are for the lobby.
const fewConnections = 32

func TestConnectionsMustFitTheFileLimit(t *testing.T) {
	for files, want := range map[int]int{1024: 1024 - spareFiles, 1 << 20: 8 * ConnectionsPerCore} {
		if l := must.Get(NewLimits(0, 8, files, true)); l.total != want {
			t.Errorf("with %d files, %d connections are let in", files, l.total)
		}
	}
	for _, c := range [][2]int{{1000, 1024}, {5, 1024}, {-1, 1024}, {0, 256}} {
		if _, err := NewLimits(c[0], 1, c[1], true); err == nil {
			t.Errorf("%d connections in %d files were accepted", c[0], c[1])
		}
	}
}

func TestATrickleKeepsItsRateHoweverOftenItIsAsked(t *testing.T) {
	for _, look := range []time.Duration{time.Millisecond, trickleMemory / 2} {
		var flow trickle
		var passed time.Duration
		for now := time.Hour; now <= time.Hour+time.Minute; now += look {
			for flow.take(now) {
				passed++
			}
		}
		if want := (time.Minute+trickleMemory)/trickleGap + 1; passed != want {
			t.Errorf("with a look every %v, %d passed, want %d", look, passed, want)
		}
	}
}

func TestABusyTurnstileLetsOneThroughAtATimeAndKeepsNobodyLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers = 3000
		gate, began := NewTurnstile(func() bool { return true }), time.Now()
		var passed atomic.Int32
		var all sync.WaitGroup
		for range readers {
			all.Go(func() {
				gate.Pass()
				passed.Add(1)
			})
		}
		time.Sleep(100*usherPause + usherPause/2)
		if passed.Load() != 100 {
			t.Errorf("%d passed in 100 pauses", passed.Load())
		}
		if all.Wait(); time.Since(began) > longestAtTurnstile+usherPause {
			t.Errorf("the last waited %v", time.Since(began))
		}
	})
}

func TestThoseWhoWaitForAParentsSealDoNotFillItsWindow(t *testing.T) {
	l := must.Get(NewLimits(fewConnections, 1, transport.OpenFileLimit(), false))
	if l.Requests.Open.Add(l.Requests.Limit); l.load() != 0 {
		t.Errorf("they count as %d voters", l.load())
	}
}
