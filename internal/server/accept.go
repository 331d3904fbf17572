package server

import (
	"errors"
	"net"
	"runtime"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/relay"
	"referendum/internal/server/transport"
	"referendum/protocol"
)

// acceptPause is the wait after a failed accept, which is mostly for want of files.
const acceptPause = 50 * time.Millisecond

// accept moves connections from the kernel's queue to the lobby, until the
// listener is closed. It waits for nothing else, so that the kernel's queue, in
// which nobody can be told anything, stays empty.
func (s *server) accept(listener net.Listener) error {
	defer s.lobby.close()
	for failing := false; ; {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil {
			if !failing {
				s.turns.log.Error("cannot accept connections", "cause", err)
			}
			failing = true
			time.Sleep(acceptPause)
			continue
		}
		failing = false
		s.lobby.enter(conn, s.turns.Now())
	}
}

// usher starts the handshakes of those in the lobby, as fast as work in progress
// allows, until the lobby is closed.
func (s *server) usher() {
	for range s.lobby.bell {
		for s.lobby.prune(s.turns.Now()) {
			if s.turns.behind() {
				time.Sleep(time.Millisecond)
			} else if conn := s.lobby.next(s.turns.Now()); conn != nil {
				s.shakeHands(conn)
				runtime.Gosched()
			}
		}
	}
}

// shakeHands gives a connection its goroutine.
func (s *server) shakeHands(conn net.Conn) {
	accepted := s.turns.Now()
	place := s.limits.arriving.add(arrival{conn, accepted})
	s.connections.Add(1)
	s.turns.crew.do(func() {
		defer s.connections.Done()
		serve := s.greet(conn, accepted)
		s.limits.arriving.remove(place)
		if serve != nil {
			serve()
		}
	})
}

// greet does the handshakes and returns what serves the connection from then
// on, or closes it and returns nil. A failure is counted and never logged,
// because its text holds the client's address.
func (s *server) greet(conn net.Conn, accepted time.Duration) (serve func()) {
	_ = conn.SetReadDeadline(time.Now().Add(transport.GreetingTimeout)) // a closed connection fails below
	caller, err := s.identity.Greet(conn)
	switch {
	case err != nil:
	case caller.IsPeer:
		serve = func() { s.turns.peers.Serve(caller) }
	case caller.IsVoter:
		serve, err = s.greetVoter(caller, accepted)
	default:
		serve = s.greetHTTP(caller)
	}
	if err != nil {
		s.badGreetings.Add(1)
		_ = conn.Close()
	}
	if serve != nil {
		_ = conn.SetReadDeadline(time.Time{})
	}
	return serve
}

func (s *server) greetVoter(caller *transport.Caller, accepted time.Duration) (serve func(), err error) {
	socket, err := caller.Upgrade(s.maxFrame[caller.Leg])
	if err != nil {
		return nil, err
	}
	quota := &s.limits.legs[caller.Leg]
	if !quota.take() {
		// A page cannot read the status of a refused upgrade, so the office says
		// no in a frame. On the relayed leg, a close means "try the next relay".
		if caller.Leg == protocol.Named {
			socket.Queue(s.overloaded)
		}
		return nil, socket.Close()
	}
	v := &leg{socket: socket, conn: s.turns.admitVoter(socket, host.Opening{Leg: caller.Leg, Accepted: accepted, Hello: caller.Hello})}
	s.connections.Add(1)
	v.ended = func() {
		quota.release()
		s.connections.Done()
	}
	return func() { s.turns.serveVoter(v) }, nil
}

func (s *server) greetHTTP(caller *transport.Caller) (serve func()) {
	conn := caller.HTTP()
	if !s.limits.http.take() {
		refuseHTTP(conn)
		return nil
	}
	return func() { s.web.serve(conn) }
}

// maxFrames returns the size of the largest frame that a voter may send on each
// leg. On the named leg it is a vector, whose size goes with the office's lanes.
func maxFrames(office *federation.Office) (byLeg [2]int) {
	const perLane, rest = protocol.MaxVoterFrame / federation.MaxLanes, 8 << 10
	byLeg[protocol.Named] = min(protocol.MaxVoterFrame, rest+perLane*len(office.Referenda))
	byLeg[protocol.Relayed] = relay.MaxFrame
	return byLeg
}
