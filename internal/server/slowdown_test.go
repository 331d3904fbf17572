package server

import (
	"runtime"
	"testing"
	"time"
)

func TestASlowdownIsWhatOtherProgramsTake(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		second accounts
		want   int
	}{
		"idle":                       {accounts{}, 1},
		"alone":                      {accounts{900 * ms, 10 * ms}, 1},
		"waiting for its own thread": {accounts{980 * ms, 2000 * ms}, 1},
		"beside two busy programs":   {accounts{330 * ms, 670 * ms}, 3},
		"beside very many":           {accounts{10 * ms, 990 * ms}, mostSlowdown},
	} {
		s := slowdown{read: func() accounts { return c.second }}
		if got := s.factor(time.Second, 1); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
		if got := s.factor(time.Second+slowdownWindow, 1); got != 1 {
			t.Errorf("%s: still %d after a window without a wait", name, got)
		}
	}
}

func TestAReplicaThatWaitsForTheKernelIsBehindSooner(t *testing.T) {
	starved := &turns{steady: newSteady(uptime), slowdown: slowdown{read: func() accounts { return accounts{time.Millisecond, time.Second} }}}
	starved.steady.slept.Store(int64(time.Second))
	starved.waiting.Store(int32(maxBacklog * runtime.GOMAXPROCS(0) / 2))
	if !starved.behind() {
		t.Error("it takes newcomers with half a backlog, and hardly any time on a core")
	}
}
