package server

import (
	"context"
	"errors"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/transport"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

func TestAReplicaThatIsBehindRefusesWithoutAHandshakeAndRecovers(t *testing.T) {
	c := newCluster(t)
	r, peer := c.start(0, fewConnections), c.start(1, 0)
	admitted, _ := r.dial()
	const crowd = 1 << 20
	turns := r.host.(*turns)
	turns.waiting.Add(crowd)
	turns.admission.Limits.Lobby.Open.Add(crowd)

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

	turns.admission.Limits.Lobby.Open.Add(-crowd)
	dialled := make(chan error, 1)
	go func() {
		socket, err := transport.Dial(t.Context(), nil, r.replica, []byte(knock))
		if err == nil {
			defer socket.Close()
			_, err = socket.Receive()
		}
		dialled <- err
	}()
	eventually(t, "a voter waits in the lobby", func() bool { return turns.admission.Limits.Lobby.Open.Load() == 1 })
	turns.waiting.Add(-crowd)
	if err := await(t, dialled); err != nil {
		t.Errorf("the voter who waited got %v", err)
	}
}
