package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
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
