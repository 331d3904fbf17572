package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"referendum/federation"
	"referendum/protocol"
)

const (
	// GreetingTimeout is how long a new connection has to finish its handshakes.
	GreetingTimeout = 10 * time.Second
	// HTTPIdleTimeout is how long a server keeps a connection between requests.
	HTTPIdleTimeout = 30 * time.Second
	// MaxRequestHead is the most bytes in the line and header of a request.
	MaxRequestHead = 8 << 10
)

// A Caller is a connection that has finished its TLS handshake and shown what
// it came for. Exactly one of Peers.Serve, Upgrade and HTTP takes it from there,
// and the caller of Greet closes it if that fails.
type Caller struct {
	IsPeer  bool
	Peer    federation.ReplicaID
	IsVoter bool
	Leg     protocol.Leg
	Hello   protocol.Hello // what the handshake has told a voter, unless its term is zero

	stream *stream
	start  []byte // the first bytes of the request, if there is one
}

// Greet does the server's side of the handshake on conn. It reads just enough
// of a request to tell a voter from other HTTP, so that a voter never costs
// what net/http spends on a connection.
func (id *Identity) Greet(conn net.Conn) (*Caller, error) {
	growStack()
	face := id.face.Load()
	c := &Caller{stream: newStream(conn, tls.Server, face.config)}
	if err := c.stream.tls.Handshake(); err != nil {
		c.stream.socket.push() // the alert that says why
		return nil, err
	}
	state := c.stream.tls.ConnectionState()
	if state.NegotiatedProtocol == id.peerProtocol {
		hasten(conn)
		c.Peer, c.IsPeer = id.peerOf(state)
		return c, nil
	}
	if leg := slices.Index(legProtocols[:], state.NegotiatedProtocol); leg >= 0 {
		c.IsVoter, c.Leg = true, protocol.Leg(leg)
		c.Hello = helloOf(&state, c.Leg, face.term)
		return c, nil
	}
	// The shortest request, "GET / HTTP/1.0" and two line ends, is this long.
	c.start = make([]byte, 16)
	if _, err := io.ReadFull(c.stream.tls, c.start); err != nil {
		return nil, err
	}
	for _, leg := range []protocol.Leg{protocol.Named, protocol.Relayed} {
		if bytes.HasPrefix(c.start, []byte("GET "+leg.Path()+" ")) {
			c.IsVoter, c.Leg = true, leg
		}
	}
	return c, nil
}

// growStack takes a goroutine's stack to the size that a handshake needs while
// it is still shallow. Doubling it twice from deep in crypto/tls costs more.
//
//go:noinline
func growStack() {
	var frame [12 << 10]byte
	runtime.KeepAlive(&frame)
}

func (c *Caller) request() *httpConn { return &httpConn{c.stream.tls, c.start} }

// Upgrade returns a voter's leg. It answers a browser's request with the
// first Flush. Any origin may connect: a leg carries no cookie or other ambient
// authority for a strange page to borrow.
func (c *Caller) Upgrade(maxFrame int) (*WebSocket, error) {
	socket := newWebSocket(c.stream, c.stream.tls, ws.StateServerSide, maxFrame)
	if c.start == nil {
		return socket, nil
	}
	exchange := struct {
		io.Reader
		io.Writer
	}{io.LimitReader(c.request(), MaxRequestHead), c.stream}
	if _, err := ws.Upgrade(exchange); err != nil {
		_ = c.stream.flush() // the status that says why
		return nil, err
	}
	return socket, nil
}

// HTTP returns the connection for net/http to serve. Its writes wait as usual.
func (c *Caller) HTTP() net.Conn {
	socket := c.stream.socket
	hasten(socket.Conn)
	socket.mu.Lock()
	defer socket.mu.Unlock()
	socket.blocking = true
	return c.request()
}

type httpConn struct {
	net.Conn
	start []byte // what Greet has read, and nobody else yet
}

func (c *httpConn) Read(p []byte) (int, error) {
	if len(c.start) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.start)
	c.start = c.start[n:]
	return n, nil
}

// RemoteAddr hides the client's address, so that no handler or log can keep it.
func (*httpConn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
