package admission

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"referendum/internal/server/admission/gate"
	"referendum/internal/timing"
	"referendum/internal/transport"
)

const (
	// usherPause is the time between two looks at a backlog that is too long.
	usherPause = time.Millisecond
	// longestWait is how long a connection may stay in the lobby.
	longestWait = 4 * time.Second
	// strangersWait is the wait from which it is kept for voters. At three times that the gate would drop dials.
	strangersWait = 200 * time.Millisecond
	// acceptPause is the wait after a failed accept, which is mostly for want of files.
	acceptPause = 50 * time.Millisecond
)

// A lobby holds newcomers back while the server is crowded. There they are not ahead
// of Raft or of the voters in a run. One costs a descriptor and no goroutine, and
// turning it away costs no cryptography.
type lobby struct {
	limits     *Limits
	crowded    func() bool
	spare      func() bool // see [Control.hasRoomToSpare]
	now        func() time.Duration
	turnedAway func()
	passesOn   func(*Client) bool // nil if it never does
	greet      func(*Client)      // it does not wait

	line             chan *Client
	first            atomic.Int64 // when the one who has waited longest came, or zero
	passed, refusals atomic.Int64
	strangers        atomic.Int64 // those of the refused that came from the source of a flood
}

// state is for the gate.
func (l *lobby) state() gate.State {
	seats := l.limits.Lobby
	state := gate.State{Load: l.limits.load(), Passed: l.passed.Load() + l.strangers.Load(), Waiting: int(seats.Open.Load()), Full: 4*seats.Open.Load() > 3*seats.Limit}
	if first := time.Duration(l.first.Load()); first != 0 {
		state.Wait = l.now() - first
	}
	return state
}

// run empties the kernel's queue, in which nobody can be told anything, until the
// port is closed. Then it closes the connections that still wait.
func (l *lobby) run(port net.Listener, log *slog.Logger) {
	l.line = make(chan *Client, l.limits.Lobby.Limit)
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
			l.turnedAway()
		}
	}
}

func (l *lobby) enter(conn net.Conn) {
	cutShort := l.limits.cutShort.Load()
	c := l.limits.Admit(conn, l.now())
	if l.limits.cutShort.Load() > cutShort { // it may have been a voter's. One who is still choosing loses nothing
		l.turnedAway()
	}
	if transport.IsOwn(conn) {
		if transport.HasLeft(conn) { // a replica that was paused finds many such, which must not use up its peers' credit
			_ = c.Close()
			return
		}
		c.claim()
	}
	switch {
	case !c.Own && l.passesOn != nil && l.passesOn(c):
		_ = c.Close() // its voter dials the next door at once
	case c.IsStranger() && !l.takesStrangers():
		l.strangers.Add(1) // so that the gate drops no voter's dial for its sake
		l.turnAway(c)
	case c.Own, l.limits.Lobby.Open.Load() == 0 && !l.crowded():
		l.pass(c)
	case c.Hold(l.limits.Lobby):
		l.line <- c
	default:
		l.turnAway(c)
	}
}

// takesStrangers reports whether one more would hardly hold up the voters. Auditors and other readers are strangers too.
func (l *lobby) takesStrangers() bool {
	now := l.state()
	return now.Wait < strangersWait && 4*int64(now.Waiting) < l.limits.Lobby.Limit && l.spare()
}

func (l *lobby) pass(c *Client) {
	l.passed.Add(1)
	c.passed.Store(true)
	l.greet(c)
}

func (l *lobby) turnAway(c *Client) {
	l.refusals.Add(1)
	l.turnedAway()
	transport.TurnAway(c.Conn)
	_ = c.Close() // there is nobody left to tell
}

// usher lets those in the line pass, in order, as fast as work in progress allows.
func (l *lobby) usher(closed <-chan struct{}) {
	mayWait := func(c *Client) bool {
		waited := l.now() - c.Accepted
		if waited > timing.Grace { // a close waits out a shorter stay, and a crowd that lasts has the gate drop dials
			l.turnedAway()
		}
		select {
		case <-closed:
			return false
		default:
			return waited < longestWait
		}
	}
	for c := range l.line {
		l.first.Store(int64(max(c.Accepted, 1)))
		for l.crowded() && mayWait(c) {
			time.Sleep(usherPause)
		}
		switch {
		case transport.HasLeft(c.Conn): // a voter who waits dials other replicas too, and keeps the quickest
			_ = c.Close()
		case !mayWait(c):
			l.turnAway(c)
		default:
			c.Held = l.now() - c.Accepted
			c.Accepted += c.Held // the door takes the time from here for a round trip
			c.Release()
			l.pass(c)
		}
		if len(l.line) == 0 {
			l.first.Store(0)
		}
	}
}
