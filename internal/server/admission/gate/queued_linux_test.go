package gate

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/timing"
)

// crowdAt has dials come to a gate until the test ends, far more than ever pass a queue.
func crowdAt(t *testing.T, g *Gate) {
	go func() {
		for t.Context().Err() == nil {
			if conn, err := g.Accept(); err == nil {
				_ = conn.Close()
			}
		}
	}()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(tick / 20) {
			if conn, err := net.DialTimeout("tcp", g.Addr().String(), tick/20); err == nil {
				_, _ = conn.Write([]byte("hello"))
				_ = conn.Close()
			}
		}
	}()
}

func awaitReport(t *testing.T, g *Gate, what string, holds func(Report) bool) {
	t.Helper()
	for giveUp := time.Now().Add(time.Minute); !holds(g.Report()); time.Sleep(tick / 10) {
		if time.Now().After(giveUp) {
			t.Fatalf("%s, it reports %+v", what, g.Report())
		}
	}
}

// No voter gets as far as the lobby, so nothing else would have the gate drop any.
func TestAGateDropsDialsBehindAQueueAndOpensWhenItHasGone(t *testing.T) {
	g := newGate(t, "127.0.0.1:0")
	g.Queued(time.Minute)
	if g.ticker == nil {
		t.Fatal("the queue has not woken it")
	}
	crowdAt(t, g)
	awaitReport(t, g, "behind a long queue", func(r Report) bool { return r.Dropping >= 1-1.0/32 })
	g.Queued(timing.LongQueue)
	awaitReport(t, g, "without a queue", func(r Report) bool { return r.Dropping == 0 })
}

// The close waits for those whom a door has turned away.
func TestDialsThatAreDroppedForAQueueAreReported(t *testing.T) {
	g := newGate(t, "127.0.0.1:0")
	var reported atomic.Bool
	g.config.Dropping = func() { reported.Store(true) }
	g.Queued(time.Minute)
	crowdAt(t, g)
	awaitReport(t, g, "behind a queue", func(r Report) bool { return reported.Load() && r.Dropped.Network > 0 })
}

func TestACrowdIsKeptOutUntilANewProcessCanServeIt(t *testing.T) {
	g := newGate(t, "127.0.0.1:0")
	var serves atomic.Bool
	g.config.Serves, g.opened = serves.Load, time.Now().Add(time.Hour)
	crowdAt(t, g)
	awaitReport(t, g, "at its start", func(r Report) bool { return r.Dropping > 0 })
	serves.Store(true)
	awaitReport(t, g, "once it serves", func(r Report) bool { return r.Dropping == 0 })
	if serves.Store(false); g.isStarting(g.opened.Add(longestStart)) {
		t.Error("one that never serves would keep readers out for good")
	}
}

func TestThePeersThatDialANewProcessAreNoCrowd(t *testing.T) {
	g := newGate(t, "127.0.0.1:0")
	g.opened = time.Now().Add(time.Hour)
	for range wakeAfter {
		must.Get(say(t.Context(), t, new(net.Dialer), g, "referendum-peer/1"))
		_ = must.Get(g.Accept()).Close()
	}
	if g.voters > 0 {
		t.Errorf("it has counted %d voters", g.voters)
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
