package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// A trickle lets only so many bytes through, until it is given more.
type trickle struct {
	net.Conn
	allowed *atomic.Int64
}

func (c trickle) Write(p []byte) (int, error) {
	for c.allowed.Load() < int64(len(p)) {
		time.Sleep(time.Millisecond)
	}
	c.allowed.Add(-int64(len(p)))
	return c.Conn.Write(p)
}

// slowLine links two offices, and then lets nothing more through from the first to the second.
func slowLine(t *testing.T) (a, b *testPeer, to federation.ReplicaID, allowed *atomic.Int64) {
	n := newNetwork(t, federationtest.Flat(40))
	to, allowed = federation.ReplicaID{Office: n.Manifest.Top}, new(atomic.Int64)
	a, b = n.dialler(n.identity(first, nil), time.Hour), n.peer(to)
	a.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return trickle{conn, allowed}, err
	}
	allowed.Store(1 << 30)
	t.Cleanup(func() { allowed.Store(1 << 30) })
	a.send(to, nil)
	await(t, b.arrivals)
	allowed.Store(0)
	return a, b, to, allowed
}

func TestNothingIsSentAgainWhileItsLastCopyIsOnItsWay(t *testing.T) {
	a, b, to, allowed := slowLine(t)
	say := func(size int) { _ = a.Queue(to, Message{host.KindToHolder, randomBytes(size)}).Flush() }
	expect := func(sizes ...int) {
		t.Helper()
		for _, size := range sizes {
			if got := await(t, b.arrivals); len(got.Body) != size {
				t.Fatalf("a message of %d bytes came in place of %d", len(got.Body), size)
			}
		}
	}
	for range 5 {
		say(100_000)
		say(2000)
	}
	say(1)
	allowed.Store(1 << 30)
	expect(100_000, 2000, 1)

	b.send(first, nil) // behind the word that they have arrived
	await(t, a.arrivals)
	say(2000)
	say(100_000)
	expect(2000, 100_000)
}

func TestBothEndsHearOfAMessageThatIsSlowToArrive(t *testing.T) {
	a, b, to, allowed := slowLine(t)
	allowed.Store(100) // its head
	_ = a.Queue(to, Message{host.KindToRelay, randomBytes(200_000)}).Flush()
	for deadline := time.Now().Add(time.Minute); a.slow.Load() < 2; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the sender heard nothing")
		}
	}
	allowed.Store(1 << 30)
	if await(t, b.arrivals); b.slow.Load() == 0 {
		t.Error("the receiver heard nothing")
	}
}

func TestSignsOfASlowMessageGetRarerAndItsSenderStillHearsEachTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ticks = 100
		var signs, reports atomic.Int32
		sender := &underWay{slow: func() { reports.Add(1) }}
		receiver := &underWay{opened: time.Now(), crowded: func() {}, sign: func(body ...byte) {
			signs.Add(1)
			sender.takeSign(body)
		}}
		whole := receiver.arrive(host.KindCopy)
		time.Sleep(ticks*timing.SlowMessage + time.Millisecond)
		whole()
		time.Sleep(time.Minute)
		if signs.Load() > ticks/5 || reports.Load() < ticks*9/10 || reports.Load() > ticks+ticks/5 {
			t.Errorf("%d ticks took %d signs, and the sender heard of %d", ticks, signs.Load(), reports.Load())
		}
	})
}

// A writer that is still busy with one message must not take the next before its Flush.
func TestNothingLeavesBeforeItsFlush(t *testing.T) {
	a, b, to, allowed := slowLine(t)
	a.send(to, nil)
	a.Queue(to, Message{host.KindToRelay, nil})
	allowed.Store(1 << 30)
	await(t, b.arrivals)
	a.send(to, nil)
	if got := await(t, b.arrivals); got.Kind != host.KindReplica {
		t.Errorf("a message of kind %d came first", got.Kind)
	}
}

func TestALinkToARelayCarriesAsMuchAsTheLog(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	relay := n.Manifest.Offices[first.Office].Relays[0]
	a, b, batch := n.peer(first), n.peer(relay), make([]byte, host.MaxMessage)
	for _, way := range []struct {
		from, to *testPeer
		id       federation.ReplicaID
	}{{a, b, relay}, {b, a, first}} {
		way.from.send(way.id, batch)
		select {
		case <-way.to.arrivals:
		case cause := <-way.from.downs:
			t.Fatal(cause)
		}
	}
}

func TestALinkHasLongerToAnswerWhileTheLineIsSlow(t *testing.T) {
	a, _, to, _ := slowLine(t)
	a.send(to, nil)
	conn := a.conns()[0]
	conn.long.takeSign([]byte{signArriving, 1})
	for range timing.SlowLinkPatience - 1 {
		conn.pulse()
	}
	if conn.cause.Load() != nil {
		t.Fatal("it was given up early")
	}
	if conn.pulse(); conn.cause.Load() == nil {
		t.Error("it is never given up")
	}
}

func TestBetweenOfficesAQuestionNeedsASignOfLifeAndItsAnswerNone(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	far := federation.ReplicaID{Office: n.Manifest.Top}
	a := n.peer(first)
	for to, answersAreQuiet := range map[federation.ReplicaID]bool{far: true, second: false} {
		b := n.peer(to)
		say := func(from, other *testPeer, at federation.ReplicaID, size int, wantsSign bool) {
			t.Helper()
			from.send(at, randomBytes(size))
			sender := await(t, other.arrivals).from
			if owes := other.link(route{peer: sender}).newest().owes.Load(); owes != wantsSign {
				t.Errorf("after %d bytes to %v, a sign of life is owed: %v", size, at, owes)
			}
		}
		say(a, b, to, 1, true)
		say(b, a, first, 1, !answersAreQuiet)
		if expects := b.link(route{peer: first}).newest().expected.Load() != 0; expects == answersAreQuiet {
			t.Errorf("after its answer, %v expects a sign of life: %v", to, expects)
		}
		say(b, a, first, 1, true)                        // which answers nothing
		say(a, b, to, longestAnswer+1, !answersAreQuiet) // the word that it has arrived is one
	}
}

func (l *link) newest() *peerConn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}
