package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

func TestTheLobbyIsFairAndKeepsNobodyForEver(t *testing.T) {
	port, limits := must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(newLimits(fewConnections, 1, 1024, true))
	transport.AwaitHellos(port.(*net.TCPListener))
	var now atomic.Int64
	turns := make(chan bool, 3)
	behind := func() bool {
		select {
		case <-turns:
			return false
		default:
			return true
		}
	}
	greeted := make(chan *client, 4)
	l := &lobby{
		limits: limits, crowded: behind, now: func() time.Duration { return time.Duration(now.Load()) },
		trouble: new(trouble), greet: func(c *client) { greeted <- c },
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
		conn, got := await(t, greeted), make([]byte, 64)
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
	for i := range limits.lobby.limit {
		seated = append(seated, dial(fmt.Sprint("pinned.invalid ", i)))
		eventually(t, "it has a seat", func() bool { return limits.lobby.open.Load() == i+1 })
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
	if l.trouble.at.Load() != 0 {
		t.Error("a short wait was noted as trouble")
	}
	now.Store(int64(longestWait))
	refused(seated[3])
	if time.Duration(l.trouble.at.Load()) != longestWait {
		t.Error("the refusal was not noted as trouble")
	}
	eventually(t, "every seat is free", func() bool { return limits.lobby.open.Load() == 0 })
}

func TestAReplicaThatIsBehindRefusesWithoutAHandshakeAndRecovers(t *testing.T) {
	c := newCluster(t)
	r, peer := c.start(0, fewConnections), c.start(1, 0)
	admitted, _ := r.dial()
	const crowd = 1 << 20
	turns := r.host.(*turns)
	turns.waiting.Add(crowd)
	turns.limits.lobby.open.Add(crowd)

	config := must.Get(voter.NewConfig(c.Manifest, c.Credentials[0][0]))
	config.Choices[0] = 0
	ctx, leave := context.WithCancel(t.Context())
	var told voter.Progress
	_, _ = voter.Vote(ctx, config, native.Transport{Manifest: c.Manifest}, new(voter.Memory), func(p voter.Progress) {
		told = p
		leave()
	})
	if refusal, _ := errors.AsType[protocol.Refusal](told.Err); told.Stage != voter.Retrying || refusal.Code != protocol.Overloaded || told.Wait < transport.RetryAfter {
		t.Errorf("the voter was told %+v", told)
	}
	_ = admitted.Send([]byte("still served"))
	r.expect("frame still served")
	peer.turn(func() { peer.host.Send(federation.ReplicaID{}, host.KindReplica, []byte("in")) })
	r.expect("peer in")

	turns.limits.lobby.open.Add(-crowd)
	dialled := make(chan error, 1)
	go func() {
		socket, err := transport.Dial(t.Context(), nil, r.replica, []byte(knock))
		if err == nil {
			defer socket.Close()
			_, err = socket.Receive()
		}
		dialled <- err
	}()
	eventually(t, "a voter waits in the lobby", func() bool { return turns.limits.lobby.open.Load() == 1 })
	turns.waiting.Add(-crowd)
	if err := await(t, dialled); err != nil {
		t.Errorf("the voter who waited got %v", err)
	}
}
