package server

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/server/transport"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

// newConn returns a client's connection that has sent a ClientHello's stand-in,
// and the server's end.
func newConn(t *testing.T, listener net.Listener, hello string) (client, server net.Conn) {
	client = must.Get(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { _ = client.Close() })
	must.Get(client.Write([]byte(hello)))
	return client, must.Get(listener.Accept())
}

func newPort(t *testing.T) net.Listener {
	listener := must.Get(transport.Streamline(must.Get(net.Listen("tcp", "127.0.0.1:0"))))
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// On a clock of its own, a lobby that can start 20 handshakes a second is
// offered some multiple of that, and then half of it.
func TestTheLobbyQueuesASurgeAndRefusesAFlood(t *testing.T) {
	const tick, calm = time.Second / 20, 10 * time.Second
	for _, c := range []struct {
		factor  int
		lasts   time.Duration
		refuses bool
	}{{3, 2 * time.Second, false}, {2, 3 * time.Second, false}, {3, 20 * time.Second, true}} {
		port, l := newPort(t), newLobby(func() int { return 1000 })
		since := map[net.Conn]time.Duration{}
		for now := time.Duration(0); now < c.lasts+calm; now += tick {
			arrivals := c.factor
			if now >= c.lasts {
				arrivals = int(now / tick % 2)
			}
			for range arrivals {
				_, conn := newConn(t, port, "hello")
				since[conn] = now
				l.enter(conn, now)
			}
			refused := l.refused.Load()
			if l.prune(now); l.refused.Load() != refused {
				t.Fatalf("%+v: somebody was refused only after waiting, at %v", c, now)
			}
			if conn := l.next(now); conn != nil {
				if _ = conn.Close(); now-since[conn] > 3*(surgeWait+tick) { // the last to get in before refusals begin
					t.Fatalf("%+v: a wait of %v", c, now-since[conn])
				}
			} else if now < c.lasts {
				t.Fatalf("%+v: idle at %v", c, now)
			}
		}
		if refused := l.refused.Load(); refused > 0 != c.refuses || l.len() > 0 {
			t.Errorf("%+v: %d were refused, and %d still wait", c, refused, l.len())
		}
	}
}

func TestTheLobbyPassesOverThoseWhoLeftAndKeepsNobodyForEver(t *testing.T) {
	port, l := newPort(t), newLobby(func() int { return 0 })
	leaver, left := newConn(t, port, "hello")
	_, stayed := newConn(t, port, "hello")
	last, forgotten := newConn(t, port, "hello")
	for _, conn := range []net.Conn{left, stayed, forgotten} {
		l.enter(conn, 0)
	}
	_ = leaver.Close()
	eventually(t, "the close arrives", func() bool { return transport.HasLeft(left) })
	if l.next(time.Second) != stayed {
		t.Error("the turn did not go to the first who was still there")
	}
	_ = stayed.Close()
	if !l.prune(longestWait) || l.prune(longestWait+1) {
		t.Error("the last did not stay for just the longest wait")
	}
	if notice := make([]byte, 9); string(notice[:must.Get(last.Read(notice))]) != "BUSY2" {
		t.Errorf("it was told %q", notice)
	}
}

func TestAFullLobbyKeepsSeatsForWorkUnderWay(t *testing.T) {
	port, l := newPort(t), newLobby(func() int { return 0 })
	defer l.close()
	for _, c := range []struct {
		hello string
		seats int
	}{{"hello", spareSeats * 7 / 8}, {"referendum-relayed/1", spareSeats}} {
		for refused := l.refused.Load(); l.refused.Load() == refused && l.len() <= spareSeats; {
			_, conn := newConn(t, port, c.hello)
			l.enter(conn, 0)
		}
		if l.len() != c.seats {
			t.Errorf("%q was refused with %d waiting, want %d", c.hello, l.len(), c.seats)
		}
	}
}

func TestReplicasAndRelayedLegsGoAheadOfNewcomers(t *testing.T) {
	c, busy := newCluster(t), federation.ReplicaID{Replica: 2}
	port, l := must.Get(transport.Streamline(c.listeners[busy])), newLobby(func() int { return 0 })
	defer port.Close()
	defer l.close()
	_, first := newConn(t, port, "hello")
	l.enter(first, 0)
	const now = surgeWait + 1
	dial := func(leg protocol.Leg) <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := native.Transport{Manifest: c.Manifest}.Dial(t.Context(), busy, leg)
			result <- err
		}()
		l.enter(must.Get(port.Accept()), now)
		return result
	}
	if refusal, _ := errors.AsType[protocol.Refusal](await(t, dial(protocol.Named))); refusal.Code != protocol.Overloaded || refusal.RetryAfter != retryAfter {
		t.Errorf("a newcomer got %+v", refusal)
	}
	dial(protocol.Relayed)
	peer := c.start(0, 0)
	peer.turn(func() { peer.host.Send(busy, host.KindReplica, []byte("in")) })
	l.enter(must.Get(port.Accept()), now)

	identity := must.Get(transport.NewIdentity(c.Manifest, busy, c.Secrets[0][2].Key, nil))
	relayed, link := l.next(now), l.next(now)
	defer relayed.Close()
	defer link.Close()
	if caller := must.Get(identity.Greet(relayed)); !caller.IsVoter || caller.Leg != protocol.Relayed {
		t.Errorf("first came %+v", caller)
	}
	if caller := must.Get(identity.Greet(link)); !caller.IsPeer {
		t.Errorf("second came %+v", caller)
	}
}

func TestAReplicaThatIsBehindRefusesWithoutAHandshakeAndRecovers(t *testing.T) {
	c := newCluster(t)
	r := c.start(0, fewConnections)
	admitted, _ := r.dial(protocol.Named)
	const crowd = 1 << 20
	backlog := &r.host.(*turns).waiting
	backlog.Add(crowd)
	for range fewConnections + spareSeats {
		conn := must.Get(net.Dial("tcp", r.replica.Address))
		defer conn.Close()
		must.Get(conn.Write([]byte("not a ClientHello")))
	}

	config := must.Get(voter.NewConfig(c.Manifest, c.Credentials[0][0]))
	config.Choices[0] = 0
	ctx, leave := context.WithCancel(t.Context())
	var told voter.Progress
	_, _ = voter.Vote(ctx, config, native.Transport{Manifest: c.Manifest}, new(voter.Memory), func(p voter.Progress) {
		told = p
		leave()
	})
	if refusal, _ := errors.AsType[protocol.Refusal](told.Err); told.Stage != voter.Retrying || refusal.Code != protocol.Overloaded || told.Wait < retryAfter {
		t.Errorf("the voter was told %+v", told)
	}
	_ = admitted.Send([]byte("still served"))
	r.expect("frame still served")

	backlog.Add(-crowd)
	eventually(t, "a voter gets in again", func() bool {
		socket, err := transport.DialLeg(t.Context(), nil, r.replica, protocol.Named)
		return err == nil && socket.Close() == nil
	})
}
