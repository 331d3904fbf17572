package server

import (
	"net/http"
	"sync"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/server/transport"
	"referendum/protocol"
)

// maxFrame returns the size of the largest frame that a voter may send. It is a
// vector, whose size goes with the office's lanes.
func maxFrame(office *federation.Office) int {
	const perLane, rest = protocol.MaxVoterFrame / federation.MaxLanes, 8 << 10
	return min(protocol.MaxVoterFrame, rest+perLane*len(office.Referenda))
}

// serveVoter tells the node of a voter's connection, its frames and its end.
func (s *server) serveVoter(w http.ResponseWriter, r *http.Request) {
	socket, err := transport.Upgrade(w, r, s.maxFrame)
	if err != nil {
		return
	}
	defer socket.Close()
	t, c := s.turns, requester(r)
	frame, opening := s.awaitJoin(socket, c)
	if frame == nil {
		return
	}
	var conn host.Conn // used only in turns, and zero unless the node was told
	t.voterLine.add(t, func(n node) {
		if n != nil && c.hold(s.limits.voters) {
			t.lastConn++
			conn, t.voters[t.lastConn] = t.lastConn, socket
			n.Connected(conn, opening)
			n.Frame(conn, frame)
			return
		}
		if n != nil { // a page cannot read the status of a refused upgrade, but it can read a frame
			socket.Queue(s.overloaded)
			t.trouble.note(t.Now())
		}
		socket.QueueClose()
		t.flushLater(socket)
	})
	// At most one frame waits for its turn, so a voter who floods holds up only itself.
	waiting := make(chan struct{}, 1)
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
