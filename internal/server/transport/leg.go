package transport

import (
	"context"
	"crypto/tls"
	"strconv"

	"github.com/gobwas/ws"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/protocol"
)

// This file is how a program opens a leg. A browser has to ask for a WebSocket,
// and then waits for the answer and the hello. A program names the leg in the TLS
// handshake and reads the hello off it, which saves a round trip on each leg.

// LegProtocols are the legs' ALPN names. They are the same for every voter.
var LegProtocols = [...]string{protocol.Named: "referendum-named/1", protocol.Relayed: "referendum-relayed/1"}

// nonceLabel is the label of the TLS exporter that gives a hello's nonce.
const nonceLabel = "EXPORTER-referendum-hello"

// DialLeg opens one leg of a voter, on a new connection. The context covers only the
// dialling. A replica that is too busy to shake hands gives a [protocol.Refusal].
func DialLeg(ctx context.Context, dial DialFunc, to federation.Replica, leg protocol.Leg) (*WebSocket, error) {
	config := ClientTLS(to.Key)
	config.NextProtos = []string{LegProtocols[leg]}
	conn, err := dial.open(ctx, to.Address, config)
	if err != nil {
		return nil, err
	}
	socket, state := newWebSocket(conn, conn, ws.StateClientSide, protocol.MaxServerFrame), conn.ConnectionState()
	// A certificate without a term invites no join.
	term, _ := strconv.ParseUint(state.PeerCertificates[0].Subject.SerialNumber, 10, 64)
	if hello := helloOf(&state, leg, term); hello.Term != 0 {
		socket.unread = hello.Frame()
	}
	return socket, nil
}

// AcceptLeg is the other end of DialLeg, after a handshake that has shown the given
// term. The hello is what the voter has made of that handshake, unless its term is zero.
func AcceptLeg(conn *tls.Conn, leg protocol.Leg, term uint64, maxFrame int) (*WebSocket, protocol.Hello) {
	state := conn.ConnectionState()
	return newWebSocket(conn, conn, ws.StateServerSide, maxFrame), helloOf(&state, leg, term)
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
