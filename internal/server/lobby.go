package server

import (
	"container/list"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"referendum/internal/base/self"
	"referendum/internal/server/transport"
)

const (
	// maxBacklog is how many jobs, for each processor, may wait for one or for a
	// turn before the replica starts no more handshakes. Each stands for some 200 µs.
	maxBacklog = 48
	// longestWait is how long a connection may stay in the lobby.
	longestWait = 4 * time.Second
	// usherPause is the time between two looks at the backlog, while anybody waits.
	usherPause = time.Millisecond
)

var errBusy = errors.New("the replica is too busy for a handshake")

// spareCapacity returns how many handshakes may start without holding up the work
// in progress. Jobs that wait for a turn are not runnable, so they are counted apart.
func (t *turns) spareCapacity() int {
	return maxBacklog*runtime.GOMAXPROCS(0) - self.Runnable() - int(t.waiting.Load())
}

// A lobby holds newcomers while work in progress needs the processors. There they
// are not ahead of Raft or of the voters in a run, and turning one away costs no
// cryptography. It is first come, first served.
type lobby struct {
	seats   *quota
	spare   func() int // how many may pass now
	refused atomic.Int64

	mu       sync.Mutex
	line     list.List // of *seat
	ushering bool      // usher is running
}

type seat struct {
	*client
	called bool // under the lobby's lock
}

// pass returns nil when c's handshake may start, and an error if c is turned away.
func (l *lobby) pass(c *client) error {
	if l.seats.open.Load() == 0 && l.spare() > 0 {
		return nil
	}
	if !c.hold(l.seats) || !l.wait(c) {
		l.refused.Add(1)
		return errBusy
	}
	return c.SetDeadline(time.Now().Add(transport.GreetingTimeout))
}

// wait reports whether c was called in time. It waits by reading, since a client sends
// nothing until its ClientHello is answered. So one who gives up leaves the line at once.
func (l *lobby) wait(c *client) (called bool) {
	defer c.release()
	_ = c.SetReadDeadline(time.Now().Add(longestWait)) // the read meets the same error
	s := &seat{client: c}
	l.mu.Lock()
	place := l.line.PushBack(s)
	if !l.ushering {
		l.ushering = true
		go l.usher()
	}
	l.mu.Unlock()

	n, _ := c.Read(make([]byte, 1))

	l.mu.Lock()
	defer l.mu.Unlock()
	l.line.Remove(place)
	return s.called && n == 0
}

// usher calls those in the line as fast as work in progress allows, until it is empty.
func (l *lobby) usher() {
	for l.call(l.spare()) {
		time.Sleep(usherPause)
	}
}

// call lets up to n pass, and reports whether anybody is left.
func (l *lobby) call(n int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range min(n, l.line.Len()) {
		s := l.line.Remove(l.line.Front()).(*seat)
		s.called = true
		_ = s.SetReadDeadline(time.Unix(1, 0)) // which ends its read
	}
	l.ushering = l.line.Len() > 0
	return l.ushering
}
