package server

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"referendum/internal/server/admission"
	"referendum/internal/transport"
)

// greeters do the handshakes, and pass each connection on: to a link, to serveVoter or,
// as a listener, to net/http. A handshake needs a large stack. So it runs on one of the
// goroutines that the server keeps, and a voter who stays for minutes gets a fresh goroutine with a small one.
type greeters struct {
	net.Listener // the port
	server       *server
	requests     chan net.Conn
	closed       chan struct{}
}

func newGreeters(s *server, port net.Listener) *greeters {
	return &greeters{Listener: port, server: s, requests: make(chan net.Conn), closed: make(chan struct{})}
}

// Accept returns a connection whose first request is not for a voter's WebSocket.
func (g *greeters) Accept() (net.Conn, error) {
	select {
	case conn := <-g.requests:
		return conn, nil
	case <-g.closed:
		return nil, net.ErrClosed
	}
}

// take does not wait.
func (g *greeters) take(c *admission.Client) {
	g.server.admission.Limits.Shaking.Add(1)
	g.server.turns.crew.Go(func() {
		if !g.greet(c) {
			g.server.badGreetings.Add(1) // and never logged, because the error holds the client's address
			g.server.turns.noteIfStuck(c, false)
			_ = c.Close()
		}
		g.server.admission.Limits.Shaking.Add(-1)
	})
}

var starts = sync.Pool{New: func() any { return new([2 << 10]byte) }}

// greet reports whether it has passed the connection on.
func (g *greeters) greet(c *admission.Client) bool {
	s := g.server
	_ = c.SetDeadline(time.Now().Add(transport.GreetingTimeout)) // the handshake meets the same error
	conn := tls.Server(c, s.identity.ServerTLS())
	if conn.Handshake() != nil {
		return false
	}
	if s.identity.IsLink(conn.ConnectionState().NegotiatedProtocol) {
		go s.serveLink(conn, c)
		return true
	}
	space := starts.Get().(*[2 << 10]byte)
	defer starts.Put(space)
	start, voter, err := transport.Peek(conn, space[:])
	if err != nil {
		return false
	}
	if voter {
		socket, err := transport.Upgrade(conn, c.Wire, start)
		if err == nil {
			_ = c.SetWriteDeadline(time.Time{}) // from here on no write waits
			go s.serveVoter(socket, c)
		}
		return err == nil
	}
	select {
	case g.requests <- &request{Conn: conn, client: c, source: io.MultiReader(bytes.NewReader(bytes.Clone(start)), conn)}:
		return true
	case <-g.closed:
		return false
	}
}

// A request is a connection for net/http, whose first bytes have been looked at.
type request struct {
	net.Conn
	client *admission.Client
	source io.Reader

	hasHead atomic.Bool
	lines   atomic.Int32 // that have come while it had none
}

// maxHeadLines is the most after which net/http may read on in a head. It limits only
// the bytes, and a short line takes many times its size in memory.
const maxHeadLines = 200

var errLongHead = errors.New("the request has too many header lines")

func (r *request) Read(p []byte) (int, error) {
	if r.hasHead.Load() {
		return r.source.Read(p)
	}
	if r.lines.Load() > maxHeadLines {
		return 0, errLongHead
	}
	n, err := r.source.Read(p)
	r.lines.Add(int32(bytes.Count(p[:n], []byte("\n"))))
	return n, err
}

// noteState is the ConnState of net/http, which calls a connection active once it has read a head.
func noteState(conn net.Conn, state http.ConnState) {
	r := conn.(*request)
	r.lines.Store(0)
	r.hasHead.Store(state == http.StateActive)
}

// serveLink serves another replica, which has proved its key.
func (s *server) serveLink(conn *tls.Conn, c *admission.Client) {
	defer c.Close()
	if c.SetDeadline(time.Time{}) == nil && c.Hold(&s.admission.Limits.Links) {
		if transport.MarkOwn(c); s.admission.Gate != nil {
			s.admission.Gate.Linked(c, s.identity.IsOfSameOffice(conn.ConnectionState()))
		}
		s.turns.peers.Serve(conn)
	}
}
