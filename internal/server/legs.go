package server

import (
	"errors"
	"runtime"
	"sync"

	"referendum/internal/node/host"
	"referendum/internal/server/transport"
)

// A leg is a voter's connection, after its handshakes.
type leg struct {
	socket *transport.WebSocket
	conn   host.Conn // zero if the node had stopped
	speak  func()    // puts it among the speakers
	ended  func()
}

// admitVoter hands the node a new connection. It returns 0 if the node has stopped.
func (t *turns) admitVoter(socket *transport.WebSocket, opening host.Opening) (conn host.Conn) {
	t.takeForVoter(func(n node) {
		t.lastConn++
		conn = t.lastConn
		t.voters[conn] = socket
		t.flushLater(socket) // the answer to a browser's upgrade
		n.Connected(conn, opening)
	})
	return conn
}

// serveVoter has a voter's frames passed on until either end hangs up. It
// returns at once, unless the connection needs a goroutine to wait on it.
func (t *turns) serveVoter(v *leg) {
	v.speak = func() { t.speakers.add(v) }
	if v.conn == 0 {
		v.end()
	} else if !v.socket.WhenReadable(v.speak) {
		t.hear(v)
	}
}

// hear passes on frames for as long as the socket has any.
func (t *turns) hear(v *leg) {
	for open := true; open; {
		frame, err := v.socket.Receive()
		if errors.Is(err, transport.ErrNotYet) {
			v.socket.WhenReadable(v.speak)
			return
		}
		open = false
		t.takeForVoter(func(n node) {
			switch {
			case t.voters[v.conn] == nil: // the node has hung up
			case err != nil:
				delete(t.voters, v.conn)
				n.Disconnected(v.conn)
			default:
				n.Frame(v.conn, frame)
				open = t.voters[v.conn] != nil
			}
		})
	}
	v.end()
}

func (v *leg) end() {
	_ = v.socket.Close() // there is nobody left to tell
	v.ended()
}

// maxHearers is enough to keep the turn busy while others decrypt and write.
const maxHearers = 4

// speakers is the line of legs that have something to be read, each at most once.
// A few goroutines serve it, whose stacks stay deep and warm.
type speakers struct {
	mu      sync.Mutex
	added   sync.Cond
	line    []*leg
	stopped bool
}

// start has the line served until stop is called.
func (s *speakers) start(hear func(*leg)) (stop func()) {
	s.added.L = &s.mu
	for range min(runtime.GOMAXPROCS(0), maxHearers) {
		go func() {
			for v := s.next(); v != nil; v = s.next() {
				hear(v)
			}
		}()
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stopped = true
		s.added.Broadcast()
	}
}

func (s *speakers) add(v *leg) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.line = append(s.line, v)
	s.added.Signal()
}

func (s *speakers) next() *leg {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.line) == 0 {
		if s.stopped {
			return nil
		}
		s.added.Wait()
	}
	return shift(&s.line)
}

func (s *speakers) len() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.line)
}
