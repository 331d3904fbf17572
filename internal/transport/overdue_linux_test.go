package transport

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

// To the kernel a second frame is like its own probe for a lost packet: either is the last thing sent.
func TestALaterPacketHidesNoBeatThatWentUnacknowledged(t *testing.T) {
	t.Parallel()
	beat, ended := make(chan *WebSocket, 1), make(chan host.Ending, 1)
	server := serveSockets(t, func(socket *WebSocket) {
		_ = socket.Send(must.Get(socket.Receive()))
		must.Get(socket.Receive()) // which acknowledges that
		ackNow(socket.wire)
		beat <- socket
		_, _ = socket.Receive()
		ended <- socket.Ending()
	})
	socket := must.Get(Dial(t.Context(), nil, server, []byte("join")))
	defer socket.wire.Close()
	began := time.Now()
	must.Do(socket.Send(must.Get(socket.Receive())))
	door := await(t, beat)
	dropIncoming(socket)
	must.Do(door.Send([]byte("beat")))
	time.Sleep(timing.Leeway*3/2 + time.Since(began))
	must.Do(door.Send([]byte("queued")))
	socket.QueueClose()
	must.Do(socket.Flush())
	if got := await(t, ended); got != host.Unreachable {
		t.Errorf("the ending is %v", got)
	}
}
