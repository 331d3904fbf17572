package web

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"syscall"
	"time"

	"referendum/internal/transport"
)

const connectionsPerCore = 4096

// connectionLimit leaves a quarter of the process's files for its own calls to the offices.
func connectionLimit() int {
	return min(connectionsPerCore*runtime.GOMAXPROCS(0), transport.OpenFileLimit()/4*3)
}

// A port is a listener that bounds its open connections. Browsers keep theirs long after
// the last request, so when there are too many, the one that has been idle longest is closed.
//
// A connection counts as idle in its handshake too, and until its request has come whole. While under an eighth of the places are idle or free,
// newcomers wait in the kernel, or each would push out the one before it and none would be served.
type port struct {
	net.Listener
	limit int

	mu     sync.Mutex
	eased  sync.Cond                  // a request has ended, or the port is closed
	open   map[net.Conn]*list.Element // its place in one of the lists
	served list.List                  // of net.Conn, the longest idle first
	fresh  list.List                  // the same, of those that have yet to make a request
	active list.List                  // of *request, the longest unexamined first
	closed bool
}

func newPort(listener net.Listener, limit int) *port {
	p := &port{Listener: listener, limit: limit, open: map[net.Conn]*list.Element{}}
	p.eased.L = &p.mu
	return p
}

// Accept counts the next connection as idle, and makes room for it.
func (p *port) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	for errors.Is(err, syscall.EMFILE) && p.freeFiles() {
		conn, err = p.Listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	if oldest := p.admit(conn); oldest != nil {
		_ = oldest.Close() // its goroutine gives up
	}
	return conn, nil
}

// freeFiles closes the older half of the idle connections, and reports whether there were any. The
// process's calls to thousands of offices can take more files than were left for them.
func (p *port) freeFiles() bool {
	p.mu.Lock()
	var old []net.Conn
	for len(old) < p.idle() {
		old = append(old, p.takeLongestIdle())
	}
	p.mu.Unlock()
	for _, conn := range old {
		_ = conn.Close() // its goroutine gives up
	}
	return len(old) > 0
}

func (p *port) idle() int { return p.served.Len() + p.fresh.Len() }

// takeLongestIdle prefers a connection that has been served, since a browser replaces that unnoticed, and shows an error
// for any other. Fresh ones go once they are most of the idle, so that silent connections cannot take all the places.
func (p *port) takeLongestIdle() net.Conn {
	from := &p.served
	if p.fresh.Len() > 3*p.served.Len() {
		from = &p.fresh
	}
	conn := from.Remove(from.Front()).(net.Conn)
	delete(p.open, conn)
	return conn
}

// admit waits until there can be room for a connection, and returns the one that must go for it, if any.
func (p *port) admit(conn net.Conn) (oldest net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.isBusy() {
		if p.closed {
			return conn
		}
		if oldest = p.takeLaggard(time.Now()); oldest != nil {
			break
		}
		nextLook := time.AfterFunc(time.Second, p.eased.Signal)
		p.eased.Wait()
		nextLook.Stop()
	}
	if oldest == nil && len(p.open) >= p.limit {
		oldest = p.takeLongestIdle()
	}
	p.open[conn] = p.fresh.PushBack(conn)
	return oldest
}

func (p *port) isBusy() bool { return len(p.open)-p.idle() >= p.limit-p.limit/8 }

func beneathTLS(conn net.Conn) net.Conn {
	if encrypted, ok := conn.(*tls.Conn); ok {
		return encrypted.NetConn()
	}
	return conn
}

// awaitingBodies counts a connection as new until the body that its request announces has been read
// to the end. net/http calls it active from the head on, and a head alone would then hold a place.
func (p *port) awaitingBodies(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		seen := *r              // net/http goes by the type of its own request's body
		seen.Body = http.NoBody // HTTP/2 would await the end even of a body of no bytes
		if r.ContentLength != 0 {
			conn := visitorOf(r).conn
			p.noteState(conn, http.StateNew)
			seen.Body = awaitedBody{r.Body, sync.OnceFunc(func() { p.noteState(conn, http.StateActive) })}
		}
		next.ServeHTTP(w, &seen)
	}
}

type awaitedBody struct {
	io.ReadCloser
	hasCome func()
}

func (b awaitedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		b.hasCome()
	}
	return n, err
}

// noteState is the server's ConnState.
func (p *port) noteState(conn net.Conn, state http.ConnState) {
	conn = beneathTLS(conn)
	p.mu.Lock()
	defer p.mu.Unlock()
	place, open := p.open[conn]
	if !open { // it was closed to make room
		return
	}
	p.served.Remove(place) // a list ignores an element of another
	p.fresh.Remove(place)
	p.active.Remove(place)
	switch state {
	case http.StateNew:
		p.open[conn] = p.fresh.PushBack(conn)
	case http.StateIdle:
		p.open[conn] = p.served.PushBack(conn)
	case http.StateActive:
		p.open[conn] = p.active.PushBack(beginRequest(conn, time.Now()))
	case http.StateClosed, http.StateHijacked:
		delete(p.open, conn)
	}
	p.eased.Signal()
}

// Close also ends the wait of an Accept.
func (p *port) Close() error {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.eased.Signal()
	return p.Listener.Close()
}
