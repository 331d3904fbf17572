package transport

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/timing"
)

// holdUp has a peer's machine take no packet until the result is called.
func holdUp(p *testPeer) (release func()) {
	socket := p.conns()[0].tls.NetConn()
	WithSocket(socket, func(fd int) {
		must.Do(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}))
	})
	return func() {
		WithSocket(socket, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

// linkedPeers returns a replica that has a link to each of five others.
func linkedPeers(t *testing.T) (a *testPeer, others []*testPeer) {
	n := newNetwork(t, federationtest.Flat(40))
	a = n.peer(first)
	top := n.Manifest.Top
	for _, id := range []federation.ReplicaID{second, {Office: first.Office, Replica: 2}, {Office: top}, {Office: top, Replica: 1}, {Office: top, Replica: 2}} {
		other := n.peer(id)
		a.send(id, nil)
		await(t, other.arrivals)
		others = append(others, other)
	}
	return a, others
}

func TestASoundingFindsAWaitThatAllButOnePeerShare(t *testing.T) {
	const wait = time.Second
	a, others := linkedPeers(t)
	for _, other := range others[1:] {
		time.AfterFunc(2*wait, holdUp(other))
	}
	var early time.Duration
	if found := a.sound(func(out time.Duration) { early = out }); min(found, early) < wait {
		t.Errorf("it found %v, and had said %v before that", found, early)
	}
}

func TestASoundingDoesNotWaitForSlowPeers(t *testing.T) {
	a, others := linkedPeers(t)
	for _, other := range others[2:] {
		defer holdUp(other)()
	}
	began := time.Now()
	if a.sound(func(time.Duration) {}); time.Since(began) >= timing.SlowLinkPatience*timing.LinkPulse {
		t.Error("it waited to the end")
	}
}

func TestFarPeersDoNotPassForAQueue(t *testing.T) {
	const far, queue = 600 * time.Millisecond, 2 * time.Second
	out := func(trip, out time.Duration) plumb { return plumb{before: pathState{shortestTrip: trip}, out: out} }
	in := func(trip, out time.Duration) plumb {
		return plumb{before: pathState{shortestTrip: trip}, out: out, arrived: true}
	}
	for name, c := range map[string]struct {
		plumbs  []plumb
		wait    time.Duration
		isFinal bool
	}{
		"a slow peer, before the far ones can answer": {[]plumb{in(0, 0), out(0, far), out(far, far)}, 0, false},
		"a slow peer":                       {[]plumb{in(0, 0), out(0, far), in(far, far)}, 0, true},
		"two slow peers":                    {[]plumb{out(0, far), out(0, far), in(far, far), in(far, far)}, 0, true},
		"a queue that is still growing":     {[]plumb{out(0, queue), out(0, queue), out(far, queue)}, queue - far, false},
		"a queue, and a peer behind it too": {[]plumb{in(0, 0), in(0, queue), out(far, queue)}, queue, true},
		"links that were made behind it":    {[]plumb{in(queue, queue), in(queue, queue)}, queue - longestWay, true},
	} {
		if wait, isFinal := sharedWait(c.plumbs, 2); wait != c.wait || isFinal != c.isFinal {
			t.Errorf("with %s it finds %v, and is done: %v", name, wait, isFinal)
		}
	}
}

func TestOnlyAQueueThatStandsIsReportedAndSoIsItsEnd(t *testing.T) {
	const short, gap = timing.ShortQueue, timing.SoundingGap
	for _, c := range []struct{ found, want []time.Duration }{
		{[]time.Duration{3 * short, short / 2}, []time.Duration{short, 0}},
		{[]time.Duration{2 * short, 3 * short, 3 * short, 0}, []time.Duration{short, 2 * short, 3 * short, 0}},
		{[]time.Duration{4 * gap, 0}, []time.Duration{2 * gap, 4 * gap, 0}},
	} {
		var reported []time.Duration
		followQueue(t.Context(), func(atLeast func(time.Duration)) (next time.Duration) {
			next, c.found = c.found[0], c.found[1:]
			atLeast(next / 2)
			return next
		}, func(queue time.Duration) { reported = append(reported, queue) })
		if !slices.Equal(reported, c.want) {
			t.Errorf("it reported %v, want %v", reported, c.want)
		}
	}
}

func TestAHandshakeHasLongerIfItsDialWasSlow(t *testing.T) {
	const limit = time.Second
	n := newNetwork(t, federationtest.Flat(40))
	a := n.peer(first)
	n.peer(second)
	a.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(limit / 2)
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		allowed := new(atomic.Int64)
		time.AfterFunc(limit, func() { allowed.Store(1 << 30) })
		return trickle{conn, allowed}, err
	}
	conn, err := a.link(route{peer: second}).openPatiently(limit)
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}

func TestTheKernelTakesLittleMoreThanItCanSendWithinAnOffice(t *testing.T) {
	a, others := linkedPeers(t)
	defer holdUp(others[0])()
	c := a.link(route{peer: second}).dialled.Load()
	a.send(second, make([]byte, 8<<20))
	time.Sleep(timing.SoundingGap)
	WithSocket(c.tls.NetConn(), func(fd int) {
		if unsent := must.Get(tcpInfo(fd)).Notsent_bytes; unsent > 128<<10 {
			t.Errorf("a heartbeat would wait behind %d bytes", unsent)
		}
	})
}

func TestALinkWithALongRoundTripHasLongerToAnswer(t *testing.T) {
	for trip, want := range map[time.Duration]int32{0: 0, 2 * time.Second: 2 * timing.LinkTrips, time.Hour: timing.SlowLinkPatience} {
		if got := furtherPatience(trip); got != want {
			t.Errorf("a round trip of %v earns %d pulses, want %d", trip, got, want)
		}
	}
}
