package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/gobwas/ws"

	"referendum/federation"
	"referendum/protocol"
)

// MaxRequestHead is the most bytes in the line and header of a request. A browser
// sends every cookie of the replica's domain with its request for a WebSocket.
const MaxRequestHead = 32 << 10

// Dial opens a voter's connection as a browser does, with its first frame in the
// request, but to the key that the manifest pins. The context covers only the
// dialling. A replica that is too busy to shake hands gives a [protocol.Refusal].
func Dial(ctx context.Context, dial DialFunc, to federation.Replica, first []byte) (*WebSocket, error) {
	conn, err := dial.open(ctx, to.Address, ClientTLS(to.Key))
	if err != nil {
		return nil, err
	}
	wire := conn.NetConn().(*Wire)
	stop := context.AfterFunc(ctx, func() { _ = wire.Close() })
	dialer := ws.Dialer{Protocols: protocol.Offer(first)}
	early, answer, err := dialer.Upgrade(conn, &url.URL{Host: to.Address, Path: protocol.Path})
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = wire.Close() // the first error says more
		return nil, fmt.Errorf("opening a WebSocket to %s: %w", to.Address, err)
	}
	socket := newWebSocket(conn, wire, ws.StateClientSide, protocol.MaxServerFrame)
	if early != nil { // frames came with the answer
		socket.source = early
	}
	if len(first) > 0 && answer.Protocol != protocol.SubprotocolHeard {
		_ = socket.Send(first) // Receive reports a failure
	}
	return socket, nil
}

// upgradeLine begins a voter's request.
const upgradeLine = "GET " + protocol.Path

// Peek reads the start of a connection's first request into space, and reports whether it asks for a voter's WebSocket.
func Peek(conn io.Reader, space []byte) (start []byte, voter bool, err error) {
	n, err := io.ReadAtLeast(conn, space, len(upgradeLine)+1) // no request is shorter
	rest, found := bytes.CutPrefix(space[:n], []byte(upgradeLine))
	return space[:n], err == nil && found && (rest[0] == ' ' || rest[0] == '?'), err
}

// Upgrade answers a request for a WebSocket, whose start has been read. A frame in the request
// is the first that Receive returns, and the answer then leaves with the first that is sent.
// Until [WebSocket.Allow], no frame may be larger than a first one.
// After an error the client has been told why. Any origin may connect: the connection
// carries no cookie or other ambient authority for a strange page to borrow.
func Upgrade(conn *tls.Conn, wire *Wire, start []byte) (*WebSocket, error) {
	var offers []string
	var first []byte
	upgrader := ws.Upgrader{
		ProtocolCustom: func(line []byte) (string, bool) { // the choice waits for the last such line
			offers = append(offers, string(line))
			return "", true
		},
		OnBeforeUpgrade: func() (header ws.HandshakeHeader, err error) {
			first, header, err = choose(strings.Join(offers, ","))
			return header, err
		},
	}
	answer := bytes.NewBuffer(make([]byte, 0, 192))
	_, err := upgrader.Upgrade(struct {
		io.Reader
		io.Writer
	}{io.MultiReader(bytes.NewReader(start), io.LimitReader(conn, int64(MaxRequestHead-len(start)))), answer})
	if err != nil {
		_, _ = conn.Write(answer.Bytes()) // the client may have gone
		return nil, err
	}
	socket := newWebSocket(conn, wire, ws.StateServerSide, protocol.MaxFirstFrame)
	if socket.answer, socket.unread = answer.Bytes(), first; first == nil {
		_ = socket.Flush() // Receive reports a failure
	}
	return socket, nil
}

// choose returns the frame in an offer of subprotocols, and the header that answers it.
func choose(offer string) (first []byte, header ws.HandshakeHeader, err error) {
	first, chosen, err := protocol.ParseOffer(offer)
	if err != nil {
		return nil, nil, ws.RejectConnectionError(ws.RejectionStatus(http.StatusBadRequest), ws.RejectionReason(err.Error()))
	}
	if first == nil && !slices.Contains(strings.Split(strings.ReplaceAll(offer, " ", ""), ","), chosen) {
		return nil, nil, nil
	}
	return first, ws.HandshakeHeaderString("Sec-WebSocket-Protocol: " + chosen + "\r\n"), nil
}
