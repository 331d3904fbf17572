package server

import (
	"runtime"
	"testing"
	"time"

	"referendum/internal/server/transport"
)

func TestOnlyAFollowerLetsNewcomersInWhileChecksWait(t *testing.T) {
	c, finish := newCluster(t), make(chan struct{})
	defer close(finish)
	for replica, follows := range []bool{false, true} { // each says that replica 0 leads
		r := c.start(replica, 0)
		r.get("/healthz")
		r.turn(func() {
			for range 3 * runtime.GOMAXPROCS(0) {
				r.host.Check(func() { <-finish }, func() {})
			}
		})
		socket, err := transport.Dial(t.Context(), nil, r.replica, []byte(knock))
		if err == nil {
			_, err = socket.Receive()
			_ = socket.Close()
		}
		if (err == nil) != follows {
			t.Errorf("a voter at replica %d got the error %v", replica, err)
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
