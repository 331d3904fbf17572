package server

import (
	"crypto/tls"
	"net/http"
	"sync"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/relay"
	"referendum/internal/server/transport"
	"referendum/protocol"
)

// maxFrames returns the size of the largest frame that a voter may send on each
// leg. On the named leg it is a vector, whose size goes with the office's lanes.
func maxFrames(office *federation.Office) (byLeg [2]int) {
	const perLane, rest = protocol.MaxVoterFrame / federation.MaxLanes, 8 << 10
	byLeg[protocol.Named] = min(protocol.MaxVoterFrame, rest+perLane*len(office.Referenda))
	byLeg[protocol.Relayed] = relay.MaxFrame
	return byLeg
}

// upgradeLeg serves a browser's request for a WebSocket.
func (s *server) upgradeLeg(leg protocol.Leg) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if socket, err := transport.Upgrade(w, r, s.maxFrame[leg]); err == nil {
			s.serveLeg(requester(r), socket, host.Opening{Leg: leg})
		}
	}
}

// acceptLeg serves a program that has named its leg in the TLS handshake.
func (s *server) acceptLeg(leg protocol.Leg) func(*http.Server, *tls.Conn, http.Handler) {
	return func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		c := clientOf(conn)
		socket, hello := transport.AcceptLeg(conn, leg, c.term, s.maxFrame[leg])
		s.serveLeg(c, socket, host.Opening{Leg: leg, Hello: hello})
	}
}

// serveLeg returns once either end has hung up.
func (s *server) serveLeg(c *client, socket *transport.WebSocket, opening host.Opening) {
	defer socket.Close()
	if c.hold(s.limits.voters) {
		opening.Accepted = c.accepted
		s.turns.hear(socket, opening)
		return
	}
	// A page cannot read the status of a refused upgrade, so the office says no in
	// a frame. On the relayed leg, a close means "try the next relay".
	if opening.Leg == protocol.Named {
		socket.Queue(s.overloaded)
	}
	socket.QueueClose()
	for err := socket.Flush(); err == nil; {
		_, err = socket.Receive()
	}
}

// hear tells the node of a voter's connection, its frames and its end.
func (t *turns) hear(socket *transport.WebSocket, opening host.Opening) {
	// At most one frame waits for its turn, so a voter who floods holds up only itself.
	waiting := make(chan struct{}, 1)
	var conn host.Conn // used only in turns
	t.voterLine.add(t, func(n node) {
		if n == nil {
			socket.QueueClose()
			t.flushLater(socket)
			return
		}
		t.lastConn++
		conn, t.voters[t.lastConn] = t.lastConn, socket
		n.Connected(conn, opening)
	})
	for open := true; open; {
		frame, err := socket.Receive()
		open = err == nil
		waiting <- struct{}{}
		t.voterLine.add(t, func(n node) {
			<-waiting
			switch {
			case n == nil, t.voters[conn] == nil: // the node has hung up
			case err != nil:
				delete(t.voters, conn)
				n.Disconnected(conn)
			default:
				n.Frame(conn, frame)
			}
		})
	}
}

// eventsPerTurn bounds how long a peer, a timer or finished work waits for voters.
const eventsPerTurn = 64

// A voterLine holds the voters' events that wait for a turn. One goroutine serves
// it, so thousands of voters never queue at the lock. The busier the replica is,
// the more events share a turn, and with it one message to the leader.
type voterLine struct {
	mu      sync.Mutex
	events  []func(node) // each is given nil if the node has stopped
	serving bool
}

func (l *voterLine) add(t *turns, event func(node)) {
	t.waiting.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events = append(l.events, event)
	if !l.serving {
		l.serving = true
		go l.serve(t)
	}
}

func (l *voterLine) serve(t *turns) {
	for events := l.next(); len(events) > 0; events = l.next() {
		t.Lock()
		for _, event := range events {
			if t.node == nil {
				event(nil)
			} else {
				t.call(event)
			}
		}
		t.Unlock()
		t.waiting.Add(-int32(len(events)))
		clear(events)
	}
}

func (l *voterLine) next() []func(node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := min(len(l.events), eventsPerTurn)
	events := l.events[:n]
	l.events, l.serving = l.events[n:], n > 0
	return events
}
