package server

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/transport"
	"referendum/protocol"
)

func TestAVoterIsHeardUntilEitherEndHangsUp(t *testing.T) {
	r := newCluster(t).start(0, 0)
	socket := must.Get(transport.Dial(t.Context(), nil, r.replica, []byte("in the request")))
	r.expect("frame in the request")
	if first := must.Get(socket.Receive()); string(first) != greeting {
		t.Errorf("the node was given a frame before the connection, and said %q", first)
	}
	_ = socket.Close()
	r.expect("disconnected")

	socket, _ = r.dial()
	socket.Queue([]byte("hang up"))
	_ = socket.Send([]byte("too late"))
	if last := must.Get(socket.Receive()); string(last) != "hang up" {
		t.Errorf("the last frame was %q", last)
	}
	if _, err := socket.Receive(); !errors.Is(err, io.EOF) {
		t.Errorf("after the last frame: %v", err)
	}
	r.stop()
	r.expect("frame hang up", "closed")
}

func TestStoppingClosesEverything(t *testing.T) {
	r := newCluster(t).start(0, 0)
	socket, _ := r.dial()
	silent := must.Get(net.Dial("tcp", r.replica.Address))
	defer silent.Close()
	must.Get(silent.Write([]byte{22})) // the start of a handshake
	r.get("/healthz")
	working, finish := make(chan bool), make(chan bool)
	r.turn(func() {
		r.host.Work(func() { working <- true; <-finish; r.note("worked") }, func() { r.note("a turn after the stop") })
	})
	await(t, working)

	r.stop()
	if _, err := socket.Receive(); err == nil {
		t.Error("a voter is still connected")
	}
	close(finish)
	r.expect("worked", "closed")
	if err := await(t, r.ended); err != nil {
		t.Error(err)
	}
	if n, err := silent.Read(make([]byte, 1)); err == nil {
		t.Errorf("a silent connection is still open, and read %d bytes", n)
	}
}

func TestAFailedNodeStopsTheServer(t *testing.T) {
	r := newCluster(t).start(0, 0)
	socket, _ := r.dial()
	socket.Queue([]byte("break"))
	_ = socket.Send([]byte("too late"))
	r.expect("frame break", "closed")
	if err := await(t, r.ended); !errors.Is(err, errBroken) {
		t.Errorf("Run returned %v", err)
	}
}

func TestAPanicOnAnHTTPGoroutineStopsTheServerToo(t *testing.T) {
	r := newCluster(t).start(0, 0)
	r.turn(func() { r.panics = true })
	r.get("/healthz")
	if err := await(t, r.ended); err == nil || !strings.Contains(err.Error(), errBroken.Error()) {
		t.Errorf("Run returned %v", err)
	}
}

func TestAStoppedTimerNeverGetsATurn(t *testing.T) {
	r := newCluster(t).start(0, 0)
	var stop func()
	r.turn(func() { stop = r.host.After(time.Hour, func() { r.note("stopped") }) })
	r.turn(func() {
		// The timer falls due during this turn, and its alarm queues for the next.
		turns := r.host.(*turns)
		turns.timers[0].due = 1
		turns.setAlarm()
		eventually(t, "the alarm waits for a turn", func() bool { return turns.waiting.Load() > 0 })
		stop()
		r.host.After(0, func() { r.note("kept") })
	})
	r.expect("kept")
}

func TestTimersGetTheirTurnsInOrderAndNeverEarly(t *testing.T) {
	r := newCluster(t).start(0, 0)
	after := func(d time.Duration) (stop func()) {
		due := r.host.Now() + d
		return r.host.After(d, func() { r.note(fmt.Sprint(d, r.host.Now() >= due)) })
	}
	r.turn(func() { after(math.MaxInt64 / 2) })
	r.turn(func() {
		after(0)
		stop := after(time.Millisecond)
		after(10 * time.Millisecond)
		after(30 * time.Millisecond)
		stop()
		stop()
	})
	r.expect("0s true", "10ms true", "30ms true")
}

func TestMessagesReachPeersAndOneself(t *testing.T) {
	c := newCluster(t)
	a, b := c.start(0, 0), c.start(1, 0)
	a.turn(func() {
		a.host.Send(federation.ReplicaID{Replica: 1}, host.KindReplica, []byte("to you"))
		a.host.Send(federation.ReplicaID{}, host.KindReplica, []byte("to me"))
	})
	a.expect("peer to me")
	b.expect("peer to you")
	b.stop()
	a.expect("link down")
}

func TestHealthAndMetrics(t *testing.T) {
	r := newCluster(t).start(0, 0)
	if a := r.get("/healthz"); a.status != http.StatusOK {
		t.Errorf("a ready replica: %v", a)
	}
	r.turn(func() { r.status.Ready, r.status.Waiting = false, "replica 2 has not answered" })
	if a := r.get("/healthz"); a.status != http.StatusServiceUnavailable || !strings.Contains(a.body, "replica 2") {
		t.Errorf("a waiting replica: %v", a)
	}
	r.dial()
	body := r.get("/metrics").body
	for _, line := range []string{"referendum_ready 0", `referendum_connections{use="voters"} 1`, "go_goroutines"} {
		if !strings.Contains(body, "\n"+line) {
			t.Errorf("the metrics lack %q:\n%s", line, body)
		}
	}
}

func TestMetricsDoNotShowWhenAVoterComes(t *testing.T) {
	r := newCluster(t).start(0, 0)
	turns, now := r.host.(*turns), time.Now()
	m := &metrics{server: &server{turns: turns, admission: turns.admission}, now: func() time.Time { return now }}
	read := func() string {
		answer := httptest.NewRecorder()
		m.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
		return answer.Body.String()
	}
	before := read()
	r.dial()
	if now = now.Add(metricsAge - 1); read() != before {
		t.Error("one connection changed the metrics at once")
	}
	if now = now.Add(1); !strings.Contains(read(), `referendum_connections{use="voters"} 1`) {
		t.Error("a later reading does not show the connection")
	}
}

func TestTheLogHoldsNoClientAddress(t *testing.T) {
	r := newCluster(t).start(0, 0)
	junk := must.Get(net.Dial("tcp", r.replica.Address))
	defer junk.Close()
	must.Get(io.WriteString(junk, "this is not TLS\r\n\r\n"))
	_, _ = io.Copy(io.Discard, junk)
	socket, _ := r.dial()
	_ = socket.Send(make([]byte, protocol.MaxVoterFrame))
	r.expect("disconnected")
	r.get("/nothing")
	r.stop()
	_ = await(t, r.ended)
	if log := strings.ReplaceAll(r.log.String(), r.replica.Address, ""); strings.Contains(log, "127.0.0.1") || !strings.Contains(log, "stopped") {
		t.Errorf("the log:\n%s", log)
	}
}
