package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"strconv"

	"github.com/gobwas/ws"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/protocol"
)

// This file is how a program opens a leg. A browser has to ask for a WebSocket,
// and then waits for the answer and the hello. A program names the leg in the TLS
// handshake and reads the hello off it, which saves a round trip on each leg.

// legProtocols are the legs' ALPN names. They are the same for every voter.
var legProtocols = [...]string{protocol.Named: "referendum-named/1", protocol.Relayed: "referendum-relayed/1"}

// nonceLabel is the label of the TLS exporter that gives a hello's nonce.
const nonceLabel = "EXPORTER-referendum-hello"

// DialLeg opens one leg of a voter, on a new connection. The context covers only the
// dialling. A replica that is too busy to shake hands gives a [protocol.Refusal].
func DialLeg(ctx context.Context, dial DialFunc, to federation.Replica, leg protocol.Leg) (*WebSocket, error) {
	growStack()
	config := ClientTLS(to.Key)
	config.NextProtos = []string{legProtocols[leg]}
	var hello protocol.Hello
	s, err := dial.open(ctx, to.Address, config, func(s *stream) error {
		if err := s.tls.Handshake(); err != nil {
			return err
		}
		state := s.tls.ConnectionState()
		if state.NegotiatedProtocol != legProtocols[leg] {
			return errors.New("the server does not speak " + legProtocols[leg])
		}
		// A certificate without a term invites no join.
		term, _ := strconv.ParseUint(state.PeerCertificates[0].Subject.SerialNumber, 10, 64)
		hello = helloOf(&state, leg, term)
		return nil
	})
	if err != nil {
		return nil, err
	}
	socket := newWebSocket(s, s.tls, ws.StateClientSide, protocol.MaxServerFrame)
	if hello.Term == 0 {
		s.socket.push()
	} else {
		// The handshake's last message waits, to leave together with the join.
		socket.unread, s.socket.corked = hello.Frame(), true
	}
	return socket, nil
}

// helloOf returns the hello that a handshake stands for, or a zero one. Both ends
// derive its nonce, so a join is good on this connection alone.
func helloOf(state *tls.ConnectionState, leg protocol.Leg, term uint64) (hello protocol.Hello) {
	if leg != protocol.Named || term == 0 {
		return hello
	}
	nonce := must.Get(state.ExportKeyingMaterial(nonceLabel, nil, len(hello.Nonce))) // TLS 1.3 always can
	return protocol.Hello{Term: term, Nonce: [8]byte(nonce)}
}
