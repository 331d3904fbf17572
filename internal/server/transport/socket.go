package transport

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// A connection that takes less than stallChunk bytes in stallTimeout is closed.
	stallChunk   = 32 << 10
	stallTimeout = 10 * time.Second
)

// ErrBacklog means that the other end reads too slowly for what it is sent.
var ErrBacklog = errors.New("too much is waiting to be sent")

// ErrNotYet means that reading would have to wait. See [WebSocket.WhenReadable].
var ErrNotYet error = notYet{}

// notYet is a temporary net.Error, after which crypto/tls goes on where it was.
type notYet struct{}

func (notYet) Error() string   { return "nothing more has come yet" }
func (notYet) Timeout() bool   { return false }
func (notYet) Temporary() bool { return true }

// A notifier is a connection that can be read with no goroutine waiting on it.
type notifier interface {
	// readNow is Read, but gives ErrNotYet where that would wait.
	readNow(p []byte) (int, error)
	// whenReadable calls notify once, as soon as readNow is worth trying.
	whenReadable(notify func())
}

// A socket is a connection whose writes never wait. They gather in a backlog
// until push or the next Read, so that several TLS records share one system
// call. Whatever the kernel does not take at once is left to a goroutine.
type socket struct {
	net.Conn
	direct directIO

	// For the reader only. With a notifier, Read does not wait either.
	notifier notifier
	mayRead  bool
	corked   bool // Read leaves the backlog to the next push

	mu       sync.Mutex
	limit    int // bytes of backlog
	backlog  *buffer
	draining bool // a goroutine is writing, and will come back for the backlog
	closed   bool // to writers; the backlog is still sent
	blocking bool // writes bypass the backlog
}

func newSocket(conn net.Conn, limit int) *socket {
	s := &socket{Conn: conn, limit: limit}
	s.direct.init(conn)
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.corked {
		s.push()
	}
	switch {
	case s.notifier == nil:
		return s.direct.read(p)
	case !s.mayRead: // one read a notice, so that no flood holds the reader
		return 0, ErrNotYet
	}
	s.mayRead = false
	return s.notifier.readNow(p)
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.blocking {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	switch {
	case s.closed:
		return 0, net.ErrClosed
	case s.backlog.len()+len(p) > s.limit:
		return 0, ErrBacklog
	}
	s.backlog = s.backlog.append(p)
	return len(p), nil
}

// SetWriteDeadline is ignored for the backlog, which keeps its own. Otherwise
// crypto/tls would cancel the last bytes when it closes.
func (s *socket) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.blocking {
		return nil
	}
	return s.Conn.SetWriteDeadline(t)
}

// push starts the backlog on its way.
func (s *socket) push() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pushLocked()
}

func (s *socket) pushLocked() {
	if s.draining || s.backlog == nil {
		return
	}
	out := s.backlog
	s.backlog = nil
	if sent := s.tryWrite(out.bytes); sent < out.len() {
		s.draining = true
		go s.drain(out, sent)
		return
	}
	out.release()
}

func (s *socket) drain(out *buffer, sent int) {
	for ; ; sent = 0 {
		err := s.writeAll(out.bytes[sent:])
		out.release()
		s.mu.Lock()
		out, s.backlog = s.backlog, nil
		s.closed = s.closed || err != nil
		s.draining = out != nil && err == nil
		closed := s.closed
		s.mu.Unlock()
		if out == nil || err != nil {
			if closed {
				s.abort()
			}
			return
		}
	}
}

func (s *socket) writeAll(p []byte) error {
	for len(p) > 0 {
		if err := s.Conn.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
			return err
		}
		n, err := s.Conn.Write(p[:min(len(p), stallChunk)])
		if err != nil {
			return err
		}
		p = p[n:]
	}
	return s.Conn.SetWriteDeadline(time.Time{})
}

// Close ends reading now, and the connection once the backlog is sent.
func (s *socket) Close() error {
	s.mu.Lock()
	s.closed, s.direct.last = true, true
	s.pushLocked()
	draining := s.draining
	s.mu.Unlock()
	if draining {
		return s.SetReadDeadline(time.Unix(1, 0))
	}
	return s.Conn.Close()
}

// abort closes the connection whatever is left to send.
func (s *socket) abort() { _ = s.Conn.Close() } // the reader reports it

// A buffer is borrowed for as long as bytes wait in it, so that thousands of
// idle connections hold none. A nil buffer is empty.
type buffer struct{ bytes []byte }

const maxPooled = 64 << 10

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func (b *buffer) len() int {
	if b == nil {
		return 0
	}
	return len(b.bytes)
}

func (b *buffer) append(p []byte) *buffer {
	if b == nil {
		b = buffers.Get().(*buffer)
	}
	if len(p) > cap(b.bytes)-len(b.bytes) { // append alone would copy a long message five times
		b.bytes = slices.Grow(b.bytes, max(len(p), len(b.bytes)))
	}
	b.bytes = append(b.bytes, p...)
	return b
}

func (b *buffer) release() {
	if b != nil && cap(b.bytes) <= maxPooled {
		b.bytes = b.bytes[:0]
		buffers.Put(b)
	}
}
