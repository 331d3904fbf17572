package server

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/transport"
	"referendum/protocol"
)

func TestOnlyAVoterWhoseJoinIsAnsweredMaySendALargeFrame(t *testing.T) {
	r := newCluster(t).start(0, 0)
	large := make([]byte, protocol.MaxFirstFrame+1)
	stranger := must.Get(transport.Dial(t.Context(), nil, r.replica, nil))
	defer stranger.Close()
	enquirer, _ := r.enquire(r.cluster.Rolls[0].Key(0))
	for name, socket := range map[string]*transport.WebSocket{"a stranger": stranger, "an enquirer": enquirer} {
		_ = socket.Send(large)
		if _, err := socket.Receive(); err == nil {
			t.Errorf("the large frame of %s was taken", name)
		}
	}
	voter, _ := r.dial()
	_ = voter.Send(large)
	if echo, err := voter.Receive(); len(echo) != len(large) {
		t.Errorf("a voter's large frame was not taken: %v", err)
	}
}

func TestAJoinHasLongerThanAHandshake(t *testing.T) {
	t.Parallel()
	r := newCluster(t).start(0, 0)
	socket := must.Get(transport.Dial(t.Context(), nil, r.replica, nil))
	defer socket.Close()
	time.Sleep(transport.GreetingTimeout + 200*time.Millisecond)
	if !joins(socket) {
		t.Error("the replica has hung up")
	}
}
