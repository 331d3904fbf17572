package server

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/server/transport"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

func TestTheLobbyIsFairAndKeepsNobodyForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := must.Get(newLimits(fewConnections, 1, 1024, true))
		var spare atomic.Int32
		l := &lobby{seats: limits.lobby, spare: func() int { return int(spare.Swap(0)) }}
		var clients []net.Conn
		var results []chan error
		for range limits.lobby.limit + 1 {
			near, far := net.Pipe()
			result := make(chan error, 1)
			clients, results = append(clients, far), append(results, result)
			go func() { result <- l.pass(limits.admit(near, 0)) }()
			synctest.Wait()
		}
		began := time.Now()
		expect := func(who int, want error, after time.Duration) {
			t.Helper()
			if err := <-results[who]; !errors.Is(err, want) || time.Since(began) != after {
				t.Errorf("client %d got %v after %v, want %v after %v", who, err, time.Since(began), want, after)
			}
		}
		expect(4, errBusy, 0) // it found no seat
		_ = clients[0].Close()
		expect(0, errBusy, 0)
		spare.Store(2)
		expect(1, nil, usherPause)
		expect(2, nil, usherPause)
		expect(3, errBusy, longestWait)
		time.Sleep(2 * usherPause)
		if taken := limits.lobby.open.Load(); taken != 0 {
			t.Errorf("%d seats are still taken", taken)
		}
	})
}

func TestAReplicaThatIsBehindRefusesWithoutAHandshakeAndRecovers(t *testing.T) {
	c := newCluster(t)
	r, peer := c.start(0, fewConnections), c.start(1, 0)
	admitted, _ := r.dial(protocol.Named)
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
		socket, err := transport.DialLeg(t.Context(), nil, r.replica, protocol.Named)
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
