package gate

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"referendum/internal/timing"
)

// No voter gets as far as the lobby, so nothing else would wake the gate.
func TestASleepingGateDropsDialsBehindAQueueAndOpensWhenItHasGone(t *testing.T) {
	g := newGate(t, "127.0.0.1:0")
	for _, step := range []struct {
		queue    time.Duration
		dropping float64
	}{{timing.LongQueue + halvingQueue, 0.5}, {time.Minute, 1 - leastPassing}, {timing.LongQueue, 0}} {
		g.Queued(step.queue)
		for giveUp := time.Now().Add(time.Minute); g.Report().Dropping != step.dropping; time.Sleep(tick / 10) {
			if time.Now().After(giveUp) {
				t.Fatalf("behind a queue of %v it drops %v of the dials, want %v", step.queue, g.Report().Dropping, step.dropping)
			}
		}
	}
}

// The close waits for those whom a door has turned away.
func TestDialsThatAreDroppedForAQueueAreReported(t *testing.T) {
	g := newGate(t, "127.0.0.1:0")
	var reported atomic.Bool
	g.config.Dropping = func() { reported.Store(true) }
	g.Queued(time.Minute)
	for giveUp := time.Now().Add(time.Minute); !reported.Load() || g.Report().Dropped.Network == 0; time.Sleep(tick) {
		if time.Now().After(giveUp) {
			t.Fatalf("it reports %+v", g.Report())
		}
		if g.Report().Dropping == 0 {
			continue
		}
		if conn, err := net.DialTimeout("tcp", g.Addr().String(), tick); err == nil {
			_ = conn.Close()
		}
	}
}

func TestALeaderDoesNotTakeAFollowersQueueForItsOwn(t *testing.T) {
	for _, c := range []struct {
		leads bool
		own   time.Duration
		want  bool
	}{{true, 0, true}, {true, time.Second, false}, {false, 0, false}} {
		g := Gate{queue: c.own, config: Config{Leads: func() bool { return c.leads }}}
		if g.isAFollowers(time.Second) != c.want || g.isAFollowers(alarmingQueue) {
			t.Errorf("%+v", c)
		}
	}
}
