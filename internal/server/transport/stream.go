package transport

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"referendum/protocol"
)

// maxVoterBacklog is the most bytes that wait to be sent on a WebSocket.
const maxVoterBacklog = 2 * protocol.MaxServerFrame

// A stream is a TLS connection that is written in two steps, neither of which
// waits for the other end. Queueing only copies, so it is fit for a turn.
// Flushing encrypts all that was queued and makes one system call, unless it is long.
type stream struct {
	tls    *tls.Conn
	socket *socket
	cause  atomic.Pointer[error] // of the first failure

	flushing sync.Mutex // keeps the order when two goroutines flush

	mu     sync.Mutex
	queued *buffer
	last   bool // the next flush closes
}

func newStream(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *stream {
	s := &stream{socket: newSocket(conn, maxVoterBacklog)}
	s.tls = side(s.socket, config)
	return s
}

func (s *stream) queue(head, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.last {
		s.queued = s.queued.append(head).append(body)
	}
}

// Write queues p.
func (s *stream) Write(p []byte) (int, error) {
	s.queue(nil, p)
	return len(p), nil
}

func (s *stream) fail(cause error) {
	s.cause.CompareAndSwap(nil, &cause)
	s.socket.abort()
}

// finish makes the next flush the last.
func (s *stream) finish() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = true
}

// encrypt leaves p in the socket's backlog. A long message goes on its way piece by
// piece, so that one borrowed buffer does for all of it.
func (s *stream) encrypt(p []byte) error {
	const piece = maxPooled / 2
	for ; len(p) > piece; p = p[piece:] {
		if _, err := s.tls.Write(p[:piece]); err != nil {
			return err
		}
		s.socket.push()
	}
	_, err := s.tls.Write(p)
	return err
}

// flush sends what was queued. After an error the stream is closed, so its
// reader learns of it too.
func (s *stream) flush() error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.mu.Lock()
	out, last := s.queued, s.last
	s.queued = nil
	s.mu.Unlock()
	if out != nil {
		err := s.encrypt(out.bytes)
		out.release()
		if err != nil {
			s.fail(err)
			return err
		}
	}
	if last {
		_ = s.tls.CloseWrite() // a courtesy: messages carry their own lengths
		return s.socket.Close()
	}
	s.socket.push()
	return nil
}
