package server

import (
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"referendum/internal/base/self"
	"referendum/internal/server/transport"
)

const (
	// maxBacklog is how many jobs, for each processor, may wait for one or for a
	// turn before the replica starts no more handshakes. Each stands for some 200 µs.
	maxBacklog = 8
	// usherPause is the time between two looks at a backlog that is too long.
	usherPause = time.Millisecond
	// longestWait is how long a connection may stay in the lobby.
	longestWait = 4 * time.Second
	// acceptPause is the wait after a failed accept, which is mostly for want of files.
	acceptPause = 50 * time.Millisecond
)

// behind reports whether work in progress needs the processors. Jobs that wait for
// a turn are not runnable, so they are counted apart. So are those of runs, which
// take milliseconds each.
func (t *turns) behind() bool {
	return self.Runnable()+int(t.waiting.Load()+maxBacklog*t.queued.Load()) > maxBacklog*runtime.GOMAXPROCS(0)
}

// A lobby is a listener that holds newcomers back while work in progress needs the
// processors. There they are not ahead of Raft or of the voters in a run. One costs
// a descriptor and no goroutine, and turning it away costs no cryptography.
type lobby struct {
	net.Listener // the port
	limits       *limits
	behind       func() bool
	now          func() time.Duration
	trouble      *trouble
	refused      atomic.Int64

	line, ready chan *client
}

func newLobby(port net.Listener, limits *limits, behind func() bool, now func() time.Duration) *lobby {
	return &lobby{
		Listener: port, limits: limits, behind: behind, now: now, trouble: new(trouble),
		line: make(chan *client, limits.lobby.limit), ready: make(chan *client),
	}
}

// Accept returns the next connection that may shake hands. It must be called until it fails.
func (l *lobby) Accept() (net.Conn, error) {
	if c, open := <-l.ready; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

// run empties the kernel's queue, in which nobody can be told anything, until the
// port is closed. Then it closes the connections that still wait.
func (l *lobby) run(log *slog.Logger) {
	closed := make(chan struct{})
	go l.usher(closed)
	defer close(l.line)
	defer close(closed)
	for failing := false; ; {
		conn, err := l.Listener.Accept()
		switch {
		case err == nil:
			l.enter(conn)
		case errors.Is(err, net.ErrClosed):
			return
		case !failing:
			log.Error("cannot accept connections", "cause", err)
		default:
			time.Sleep(acceptPause)
		}
		if failing = err != nil; failing {
			l.trouble.note(l.now())
		}
	}
}

func (l *lobby) enter(conn net.Conn) {
	if transport.IsPeer(conn) {
		l.ready <- l.limits.admit(conn, l.now())
	} else if c := l.limits.admit(conn, l.now()); c.hold(l.limits.lobby) {
		l.line <- c
	} else {
		l.turnAway(c)
	}
}

func (l *lobby) turnAway(c *client) {
	l.refused.Add(1)
	l.trouble.note(l.now())
	transport.TurnAway(c.Conn)
	_ = c.Close() // there is nobody left to tell
}

// usher lets those in the line pass, in order, as fast as work in progress allows.
func (l *lobby) usher(closed <-chan struct{}) {
	defer close(l.ready)
	mayWait := func(c *client) bool {
		select {
		case <-closed:
			return false
		default:
			return l.now()-c.accepted < longestWait
		}
	}
	for c := range l.line {
		for l.behind() && mayWait(c) {
			time.Sleep(usherPause)
			if l.now()-c.accepted > heldUp {
				l.trouble.note(l.now())
			}
		}
		switch {
		case transport.HasLeft(c.Conn): // a voter who waits dials other replicas too, and keeps the quickest
			_ = c.Close()
		case !mayWait(c):
			l.turnAway(c)
		default:
			c.held = l.now() - c.accepted
			c.accepted += c.held // the door takes the time from here for a round trip
			c.release()
			l.ready <- c
		}
	}
}
