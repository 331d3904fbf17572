package transport

import (
	"io"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/protocol"
)

func TestADoorAnswersAServedVotersGoodbyeWithOnePacket(t *testing.T) {
	t.Parallel()
	server := serveSockets(t, func(socket *WebSocket) {
		must.Get(socket.Receive())
		ackNow(socket.wire) // as after any acknowledgement that has waited in vain
		_ = socket.Send(protocol.Frame(protocol.KindReceipts, nil))
		_, _ = socket.Receive()
		_ = socket.Close()
	})
	socket := must.Get(Dial(t.Context(), nil, server, []byte("join")))
	defer socket.wire.Close()
	packets := func() (in uint32) {
		WithSocket(socket.wire, func(fd int) { in = must.Get(tcpInfo(fd)).Segs_in })
		return in
	}
	must.Get(socket.Receive())
	before, began := packets(), time.Now()
	socket.QueueClose()
	must.Do(socket.Flush())
	if must.Get(io.Copy(io.Discard, socket.wire)) == 0 {
		t.Error("the goodbye had no answer")
	}
	const kernelsPatience = 20 * time.Millisecond // a busy machine may outlast it
	if got := packets() - before; got != 1 && time.Since(began) < kernelsPatience {
		t.Errorf("the door sent %d packets", got)
	}
}
