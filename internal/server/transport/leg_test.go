package transport

import (
	"crypto/tls"
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
)

func TestTheHandshakeCarriesTheHelloOfANamedLeg(t *testing.T) {
	n := newNetwork(t, federationtest.Flat(40))
	identity, shown := n.identity(first, nil), make(chan protocol.Hello, 1)
	n.serve(first, identity, func(conn *tls.Conn) {
		leg := protocol.Leg(slices.Index(LegProtocols[:], conn.ConnectionState().NegotiatedProtocol))
		socket, hello := AcceptLeg(conn, leg, identity.named.Load().term, testFrame)
		_ = socket.Send([]byte(leg.Path()))
		shown <- hello
		_, _ = socket.Receive()
		_ = socket.Close()
	})
	nonces := map[[8]byte]bool{}
	for _, c := range []struct {
		leg         protocol.Leg
		term, hello uint64
	}{{protocol.Named, 0, 0}, {protocol.Named, 7, 7}, {protocol.Named, 7, 7}, {protocol.Relayed, 7, 0}, {protocol.Named, 1 << 63, 1 << 63}, {protocol.Named, 0, 0}} {
		identity.ShowTerm(c.term)
		socket := must.Get(DialLeg(t.Context(), nil, n.Manifest.Replica(first), c.leg))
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
		if server := await(t, shown); hello != server || hello.Term != c.hello {
			t.Errorf("%+v: the voter has %v, and the server %v", c, hello, server)
		}
		_ = socket.Close()
	}
}
