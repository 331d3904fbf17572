package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
)

// counted counts the writes to a connection.
type counted struct {
	net.Conn
	writes *atomic.Int32
}

func (c counted) Post(p []byte) {
	c.writes.Add(1)
	_, _ = c.Write(p)
}

func TestTheHandshakeCarriesTheHelloOfANamedLeg(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	identity, shown := n.identity(first, nil), make(chan protocol.Hello, 1)
	n.serve(first, identity, func(c *Caller) {
		socket := must.Get(c.Upgrade(testFrame))
		_ = socket.Send([]byte(c.Leg.Path()))
		shown <- c.Hello
		_, _ = socket.Receive()
		_ = socket.Close()
	})
	nonces := map[[8]byte]bool{}
	for _, c := range []struct {
		leg         protocol.Leg
		term, hello uint64
	}{{protocol.Named, 0, 0}, {protocol.Named, 7, 7}, {protocol.Named, 7, 7}, {protocol.Relayed, 7, 0}, {protocol.Named, 1 << 63, 1 << 63}, {protocol.Named, 0, 0}} {
		identity.ShowTerm(c.term)
		var writes atomic.Int32
		socket := must.Get(DialLeg(t.Context(), func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return counted{conn, &writes}, err
		}, n.Manifest.Replica(first), c.leg))
		var hello protocol.Hello
		if c.hello != 0 {
			hello = must.Get(protocol.ParseHello(must.Get(socket.Receive())[1:]))
			must.Do(socket.Send([]byte("join")))
			if nonces[hello.Nonce] {
				t.Errorf("%+v: the nonce has been used before", c)
			}
			nonces[hello.Nonce] = true
		}
		if frame := must.Get(socket.Receive()); string(frame) != c.leg.Path() {
			t.Errorf("%+v: the server's first frame is %q", c, frame)
		}
		if server := await(t, shown); hello != server || hello.Term != c.hello || writes.Load() != 2 {
			t.Errorf("%+v: the voter has %v after %d writes, and the server %v", c, hello, writes.Load(), server)
		}
		_ = socket.Close()
	}
}
