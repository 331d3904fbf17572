package admission

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/wait"
	"referendum/internal/transport"
)

func TestTheLobbyIsFairAndKeepsNobodyForEver(t *testing.T) {
	port, limits := must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(NewLimits(fewConnections, 1, 1024, true))
	transport.AwaitHellos(port.(*net.TCPListener))
	var now, turnedAway atomic.Int64
	turns := make(chan bool, 3)
	behind := func() bool {
		select {
		case <-turns:
			return false
		default:
			return true
		}
	}
	greeted := make(chan *Client, 4)
	l := &lobby{
		limits: limits, crowded: behind, now: func() time.Duration { return time.Duration(now.Load()) },
		turnedAway: func() { turnedAway.Store(now.Load()) }, greet: func(c *Client) { greeted <- c },
	}
	go l.run(port, slog.Default())
	defer port.Close()
	dial := func(hello string) net.Conn {
		conn := must.Get(net.Dial("tcp", port.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		must.Get(io.WriteString(conn, hello))
		return conn
	}
	passes := func(hello string) {
		t.Helper()
		conn, got := wait.For(t, greeted), make([]byte, 64)
		defer conn.Close()
		if got = got[:must.Get(conn.Read(got))]; string(got) != hello {
			t.Errorf("%q has passed, want %q", got, hello)
		}
	}
	refused := func(conn net.Conn) {
		t.Helper()
		if answer, _ := io.ReadAll(conn); len(answer) != 7 {
			t.Errorf("a client was told %x, want an alert", answer)
		}
	}
	var seated []net.Conn
	for i := range limits.Lobby.Limit {
		seated = append(seated, dial(fmt.Sprint("pinned.invalid ", i)))
		wait.Until(t, "it has a seat", func() bool { return limits.Lobby.Open.Load() == i+1 })
	}
	refused(dial("pinned.invalid"))
	dial("referendum-peer/1")
	passes("referendum-peer/1")
	dial("referendum-official")
	passes("referendum-official")

	_ = seated[0].Close()
	now.Store(int64(time.Second))
	for range cap(turns) {
		turns <- true
	}
	passes("pinned.invalid 1")
	passes("pinned.invalid 2")
	if turnedAway.Load() != 0 {
		t.Error("a short wait was noted as trouble")
	}
	now.Store(int64(longestWait))
	refused(seated[3])
	if time.Duration(turnedAway.Load()) != longestWait {
		t.Error("the refusal was not noted as trouble")
	}
	wait.Until(t, "every seat is free", func() bool { return limits.Lobby.Open.Load() == 0 })
}

// A hall is a lobby whose clock and crowd a test sets.
type hall struct {
	*lobby
	t                        *testing.T
	port                     net.Listener
	clock                    atomic.Int64
	isCrowded, hasTurnedAway atomic.Bool
	greeted                  chan *Client
}

func newHall(t *testing.T) *hall {
	h := &hall{t: t, port: must.Get(net.Listen("tcp", "127.0.0.1:0")), greeted: make(chan *Client, 8)}
	transport.AwaitHellos(h.port.(*net.TCPListener))
	h.lobby = &lobby{
		limits: must.Get(NewLimits(16*fewConnections, 1, 1024, true)), turnedAway: func() { h.hasTurnedAway.Store(true) },
		greet:   func(c *Client) { h.greeted <- c },
		crowded: h.isCrowded.Load, spare: func() bool { return true },
		now: func() time.Duration { return time.Duration(h.clock.Load()) },
	}
	go h.run(h.port, slog.Default())
	t.Cleanup(func() { _ = h.port.Close() })
	return h
}

// dialFrom connects from one of the loopback addresses.
func (h *hall) dialFrom(host byte) net.Conn {
	conn := must.Get((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", h.port.Addr().String()))
	h.t.Cleanup(func() { _ = conn.Close() })
	must.Do(conn.SetDeadline(time.Now().Add(time.Minute)))
	must.Get(io.WriteString(conn, "pinned.invalid"))
	return conn
}

func TestAFloodWithoutCredentialsTakesNoPlaceFromVoters(t *testing.T) {
	t.Parallel()
	const flooder = 1
	h := newHall(t)
	var flood source
	for range mostInVain {
		h.dialFrom(flooder)
		c := wait.For(t, h.greeted)
		flood, _ = c.source, c.Close()
	}
	voter := byte(flooder)
	for shared := true; shared; shared = wait.For(t, h.greeted).source == flood {
		voter++
		h.dialFrom(voter)
	}

	h.isCrowded.Store(true)
	h.clock.Store(1)
	h.dialFrom(flooder)
	wait.Until(t, "a short lobby takes even the flood", func() bool { return h.first.Load() != 0 })
	h.clock.Add(int64(strangersWait))
	for range 2 * h.limits.Lobby.Limit {
		if answer, _ := io.ReadAll(h.dialFrom(flooder)); len(answer) == 0 {
			t.Fatal("the flood got no alert")
		}
	}
	h.dialFrom(voter)
	wait.Until(t, "the voter has a place", func() bool { return h.limits.Lobby.Open.Load() == 2 })
	h.isCrowded.Store(false)
	if first, second := wait.For(t, h.greeted), wait.For(t, h.greeted); first.source != flood || second.source == flood {
		t.Error("the voter was not the second to pass")
	}

	h.dialFrom(flooder) // a voter who shares its address gets in whenever there is room
	wait.For(t, h.greeted)
	if h.limits.strangers.has(flood, strangerHalf) {
		t.Error("the flood is not forgotten")
	}
}

func TestAHandshakeThatIsClosedForRoomCountsAsTurnedAway(t *testing.T) {
	t.Parallel()
	for _, greeted := range []bool{false, true} {
		h := newHall(t)
		for range h.limits.total + 1 {
			h.dialFrom(1)
			if c := wait.For(t, h.greeted); greeted {
				c.Touch()
			}
		}
		if h.limits.Evicted.Load() != 1 || h.hasTurnedAway.Load() == greeted {
			t.Errorf("greeted: %t; %d were closed; the close hears of it: %t", greeted, h.limits.Evicted.Load(), h.hasTurnedAway.Load())
		}
		h.limits.CloseIdle()
	}
}

func TestAFloodGainsNothingByClaimingToBeAnOfficialOrAPeer(t *testing.T) {
	t.Parallel()
	for _, claim := range []string{"referendum-official", "referendum-peer/1"} {
		h := newHall(t)
		h.isCrowded.Store(true)
		h.clock.Store(1)
		h.dialFrom(1)
		wait.Until(t, "a voter waits", func() bool { return h.first.Load() != 0 })
		h.clock.Add(int64(strangersWait))
		dial := func() net.Conn {
			conn := must.Get(net.Dial("tcp", h.port.Addr().String()))
			must.Get(io.WriteString(conn, "pinned.invalid "+claim))
			return conn
		}
		const links = 2 * mostInVain // which prove their keys, and so use no credit
		var flood source
		for i := range links + mostClaims {
			conn := dial()
			c := wait.For(t, h.greeted)
			if i < links {
				c.Hold(&h.limits.Links)
			}
			flood, _, _ = c.source, c.Close(), conn.Close()
		}
		conn := dial()
		wait.Until(t, "it is dealt with", func() bool { return h.refusals.Load() > 0 || len(h.greeted) > 0 })
		if _ = conn.Close(); len(h.greeted) > 0 {
			t.Errorf("a flood of %s goes ahead of a voter", claim)
		}
		s := h.limits.strangers
		if s.has(flood, 0) || !s.believes((flood+1)%sources, 0) || !s.believes(flood, 2*strangerHalf) {
			t.Error("the flood counts against voters, against another address, or for good")
		}
	}
}
