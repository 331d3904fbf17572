package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
)

// acksEachPacket reports whether the kernel would answer every packet at the start of a burst.
func acksEachPacket(conn net.Conn) (does bool) {
	WithSocket(conn, func(fd int) { does = must.Get(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK)) != 0 })
	return does
}

func TestALinkDoesNotAcknowledgeEachPacketOfItsNextBurst(t *testing.T) {
	for _, kind := range []host.Kind{host.KindCopy, host.KindKeeper} {
		n := newNetwork(t, federationtest.Flat(40, 40, 40, 40, 40))
		parent := federation.ReplicaID{Office: n.Manifest.Top}
		town, keeper := n.peer(first), n.peer(parent)
		send := func() {
			must.Do(town.Queue(parent, Message{kind, []byte("entries")}).Flush())
			await(t, keeper.arrivals)
		}
		send()
		c := keeper.conns()[0]
		ackNow(c.tls.NetConn()) // as after any acknowledgement that has waited in vain
		if kind == host.KindCopy {
			send()
		} else {
			c.pulse()
		}
		if acksEachPacket(c.tls.NetConn()) {
			t.Errorf("it does after a message of kind %d", kind)
		}
	}
}

func TestADoorSparesItselfAWatchForABriefingAndAcknowledgementsForAnAnswer(t *testing.T) {
	t.Parallel()
	done := make(chan bool)
	server := serveSockets(t, func(socket *WebSocket) {
		defer close(done)
		must.Get(socket.Receive())
		if must.Do(socket.Send(protocol.Frame(protocol.KindBriefing, nil))); socket.watch != nil {
			t.Error("it watches a voter who has not joined")
		}
		time.Sleep(timing.Leeway) // Linux delays them by itself if an answer is prompt
		ackNow(socket.wire)       // as after a join that has waited for its ticket
		if must.Do(socket.Send(protocol.Frame(protocol.KindInvitation, nil))); socket.watch == nil {
			t.Error("it does not watch a voter whom it has invited")
		}
		if acksEachPacket(socket.wire) {
			t.Error("it would acknowledge each packet of her answer")
		}
	})
	socket := must.Get(Dial(t.Context(), nil, server, []byte("enquiry")))
	defer socket.wire.Close()
	await(t, done)
}
