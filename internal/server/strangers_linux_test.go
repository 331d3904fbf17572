package server

import (
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/sig"
)

// A hall is a lobby whose clock and crowd a test sets.
type hall struct {
	*lobby
	t         *testing.T
	port      net.Listener
	clock     atomic.Int64
	isCrowded atomic.Bool
	greeted   chan *client
}

func newHall(t *testing.T) *hall {
	h := &hall{t: t, port: must.Get(net.Listen("tcp", "127.0.0.1:0")), greeted: make(chan *client, 8)}
	transport.AwaitHellos(h.port.(*net.TCPListener))
	h.lobby = &lobby{
		limits: must.Get(newLimits(someConnections, 1, 1024, true)), trouble: new(trouble), greet: func(c *client) { h.greeted <- c },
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
		c := await(t, h.greeted)
		flood, _ = c.source, c.Close()
	}
	voter := byte(flooder)
	for shared := true; shared; shared = await(t, h.greeted).source == flood {
		voter++
		h.dialFrom(voter)
	}

	h.isCrowded.Store(true)
	h.clock.Store(1)
	h.dialFrom(flooder)
	eventually(t, "a short lobby takes even the flood", func() bool { return h.first.Load() != 0 })
	h.clock.Add(int64(strangersWait))
	for range 2 * h.limits.lobby.limit {
		if answer, _ := io.ReadAll(h.dialFrom(flooder)); len(answer) == 0 {
			t.Fatal("the flood got no alert")
		}
	}
	h.dialFrom(voter)
	eventually(t, "the voter has a place", func() bool { return h.limits.lobby.open.Load() == 2 })
	h.isCrowded.Store(false)
	if first, second := await(t, h.greeted), await(t, h.greeted); first.source != flood || second.source == flood {
		t.Error("the voter was not the second to pass")
	}

	h.dialFrom(flooder) // a voter who shares its address gets in whenever there is room
	await(t, h.greeted)
	if h.limits.strangers.has(flood, strangerHalf) {
		t.Error("the flood is not forgotten")
	}
}

func TestAnAddressThatVotersUseIsNoStranger(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	r := c.start(0, someConnections)
	limits := r.host.(*turns).limits
	here := must.Get(net.Dial("tcp", r.replica.Address))
	defer here.Close()
	isStranger := func() bool { return limits.strangers.has(limits.strangers.sourceOf(here), 0) }
	enquire := func(credential sig.PublicKey) {
		_ = must.Get(transport.Dial(t.Context(), nil, r.replica, protocol.Enquiry{Credential: credential}.Frame())).Close()
	}
	eventually(t, "made-up credentials make a stranger", func() bool {
		enquire(sig.PublicKey{1})
		return isStranger()
	})
	for _, credential := range c.Credentials[0][:mostInVain/makesUpFor] {
		enquire(new(credential.Key()).Public())
	}
	if isStranger() {
		t.Error("those on the roll count for nothing")
	}
}
