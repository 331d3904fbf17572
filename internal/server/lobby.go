package server

import (
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"referendum/internal/base/self"
	"referendum/internal/server/gate"
	"referendum/internal/timing"
	"referendum/internal/transport"
)

const (
	// maxBacklog is how many jobs, for each processor, may wait for one or for a
	// turn before the replica starts no more handshakes. Each stands for some 200 µs.
	maxBacklog = 8
	// usherPause is the time between two looks at a backlog that is too long.
	usherPause = time.Millisecond
	// longestWait is how long a connection may stay in the lobby.
	longestWait = 4 * time.Second
	// strangersWait is the wait from which it is kept for voters. At three times that the gate would drop dials.
	strangersWait = 200 * time.Millisecond
	// acceptPause is the wait after a failed accept, which is mostly for want of files.
	acceptPause = 50 * time.Millisecond
)

// behind reports whether work in progress needs the processors. Jobs that wait for
// a turn are not runnable, so they are counted apart. So are those of runs, which
// take milliseconds each. All take longer on cores that other programs share.
func (t *turns) behind() bool { return t.behindWith(t.queued.Load()) }

func (t *turns) behindWith(queued int32) bool {
	processors := runtime.GOMAXPROCS(0)
	backlog, limit := self.Runnable()+int(t.waiting.Load()+maxBacklog*queued), maxBacklog*processors
	if backlog*mostSlowdown <= limit {
		return false // whatever the kernel would say, so a quiet replica never asks it
	}
	return backlog*t.slowdown.factor(t.Now(), processors) > limit
}

// crowded reports whether work in progress needs the processors or the network, so that the next newcomer must wait.
func (s *server) crowded() bool {
	return s.limits.load() >= s.window() || len(s.firstForSeat) > 0 || s.turns.behind() && !s.trickles()
}

// hasRoomToSpare reports whether the window has room for a stranger. Handshakes that stall can thus take only half of it.
func (s *server) hasRoomToSpare() bool { return 2*s.limits.load() < s.window() }

// A lobby holds newcomers back while the server is crowded. There they are not ahead
// of Raft or of the voters in a run. One costs a descriptor and no goroutine, and
// turning it away costs no cryptography.
type lobby struct {
	limits  *limits
	crowded func() bool
	spare   func() bool // see [server.hasRoomToSpare]
	now     func() time.Duration
	trouble *trouble
	greet   func(*client) // it does not wait

	line            chan *client
	first           atomic.Int64 // when the one who has waited longest came, or zero
	passed, refused atomic.Int64
	strangers       atomic.Int64 // those of the refused that came from the source of a flood
}

// state is for the gate.
func (l *lobby) state() gate.State {
	seats := l.limits.lobby
	state := gate.State{Load: l.limits.load(), Passed: l.passed.Load() + l.strangers.Load(), Waiting: int(seats.open.Load()), Full: 4*seats.open.Load() > 3*seats.limit}
	if first := time.Duration(l.first.Load()); first != 0 {
		state.Wait = l.now() - first
	}
	return state
}

// run empties the kernel's queue, in which nobody can be told anything, until the
// port is closed. Then it closes the connections that still wait.
func (l *lobby) run(port net.Listener, log *slog.Logger) {
	l.line = make(chan *client, l.limits.lobby.limit)
	closed, emptied := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(emptied)
		l.usher(closed)
	}()
	for failing := false; ; {
		conn, err := port.Accept()
		switch {
		case err == nil:
			l.enter(conn)
		case errors.Is(err, net.ErrClosed):
			close(closed)
			close(l.line)
			<-emptied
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
	c := l.limits.admit(conn, l.now())
	c.own = transport.IsOwn(conn)
	isStranger := !c.own && l.limits.takesVoters() && l.limits.strangers.has(c.source, c.accepted)
	switch {
	case isStranger && !l.takesStrangers():
		l.strangers.Add(1) // so that the gate drops no voter's dial for its sake
		l.turnAway(c)
	case c.own, l.limits.lobby.open.Load() == 0 && !l.crowded():
		l.pass(c)
	case c.hold(l.limits.lobby):
		l.line <- c
	default:
		l.turnAway(c)
	}
}

// takesStrangers reports whether one more would hardly hold up the voters. Auditors and other readers are strangers too.
func (l *lobby) takesStrangers() bool {
	now := l.state()
	return now.Wait < strangersWait && 4*int64(now.Waiting) < l.limits.lobby.limit && l.spare()
}

func (l *lobby) pass(c *client) {
	l.passed.Add(1)
	c.passed.Store(true)
	l.greet(c)
}

func (l *lobby) turnAway(c *client) {
	l.refused.Add(1)
	l.trouble.note(l.now())
	transport.TurnAway(c.Conn)
	_ = c.Close() // there is nobody left to tell
}

// usher lets those in the line pass, in order, as fast as work in progress allows.
func (l *lobby) usher(closed <-chan struct{}) {
	mayWait := func(c *client) bool {
		waited := l.now() - c.accepted
		if waited > timing.Grace { // a close waits out a shorter stay, and a crowd that lasts has the gate drop dials
			l.trouble.note(l.now())
		}
		select {
		case <-closed:
			return false
		default:
			return waited < longestWait
		}
	}
	for c := range l.line {
		l.first.Store(int64(max(c.accepted, 1)))
		for l.crowded() && mayWait(c) {
			time.Sleep(usherPause)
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
			l.pass(c)
		}
		if len(l.line) == 0 {
			l.first.Store(0)
		}
	}
}
