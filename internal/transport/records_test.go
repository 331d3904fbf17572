package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"referendum/federation/federationtest"
)

// A packetCounter counts the packets that its writes need on a real line.
type packetCounter struct {
	net.Conn
	packets chan int
}

func (c packetCounter) Write(p []byte) (int, error) {
	const payload = safeSegment - 12
	c.packets <- (len(p) + payload - 1) / payload
	return c.Conn.Write(p)
}

func TestALongMessageLeavesInFullPackets(t *testing.T) {
	n, counts := newNetwork(t, federationtest.Flat(40)), make(chan int, 1000)
	receiver, sender := n.peer(second), &testPeer{downs: make(chan error, 100)}
	sender.Peers = newPeers(n.identity(first, nil), func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := OwnDialer().DialContext(ctx, network, address)
		return packetCounter{conn, counts}, err
	}, sender, time.Hour)
	t.Cleanup(sender.Close)
	send := func(size int) (packets int) {
		sender.send(second, randomBytes(size))
		for await(t, receiver.arrivals); len(counts) > 0; {
			packets += <-counts
		}
		return packets
	}
	send(1)
	if got := send(1_000_000); got > 830 { // they have 1,208 bytes each
		t.Errorf("a megabyte takes %d packets", got)
	}
}
