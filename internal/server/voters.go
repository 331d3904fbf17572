package server

import (
	"slices"
	"sync"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/server/admission"
	"referendum/internal/transport"
	"referendum/protocol"
)

// maxFrame returns the size of the largest frame that a voter may send. It is an
// answer, whose size goes with the office's lanes.
func maxFrame(office *federation.Office) int {
	const perLane, rest = protocol.MaxVoterFrame / federation.MaxLanes, 8 << 10
	return min(protocol.MaxVoterFrame, rest+perLane*len(office.Referenda))
}

// serveVoter tells the node of a voter's connection, its frames and its end.
func (s *server) serveVoter(socket *transport.WebSocket, c *admission.Client) {
	defer c.Close()
	defer socket.Close()
	frame, opening := s.awaitJoin(socket, c)
	t := s.turns
	if frame == nil {
		if socket.Ending() != host.Goodbye {
			t.noteIfStuck(c, true)
		}
		return
	}
	opening.Genuine = s.admission.NoteJoin(c, frame)
	waited, seated := s.admission.AwaitSeat(socket, c)
	if !seated { // a page cannot read the status of a refused upgrade, but it can read a frame
		t.trouble.note(t.Now())
		socket.Queue(s.overloaded)
		socket.QueueClose()
		for err := socket.Flush(); err == nil; _, err = socket.Receive() {
		}
		return
	}
	defer s.admission.Left(socket, c)
	opening.Accepted, opening.Held = opening.Accepted+waited, opening.Held+waited
	_ = c.SetReadDeadline(time.Time{}) // from here on the node keeps the time
	socket.OfferTo(&t.farewells)
	opening.Proxied = s.admission.Gate != nil && s.admission.Gate.IsBehindProxy() || t.farewells.IsShared(c.Wire.RemoteAddr()) // c itself hides the address
	v := &visit{socket: socket, opening: opening, waiting: make(chan struct{}, 1)}
	for {
		v.waiting <- struct{}{}
		if t.voterInbox.add(t, event{visit: v, frame: frame}); frame == nil {
			return
		}
		if frame, _ = socket.Receive(); frame == nil { // as with any error
			v.ending = socket.Ending()
		}
	}
}

func (t *turns) RingBack() func() host.Ring { return t.farewells.RingBack() }

// A visit is a voter's connection, from its join on.
type visit struct {
	socket  *transport.WebSocket
	opening host.Opening
	ending  host.Ending // set before its last event
	conn    host.Conn   // used only in turns, and zero until the node is told
	// At most one frame waits for its turn, so a voter who floods holds up only itself.
	waiting chan struct{}
}

// An event is a visit's next frame, or with none its end, or else a question for the node.
type event struct {
	visit *visit
	frame []byte
	ask   func(node) // it is given nil if the node has stopped
}

// happen runs in a turn. The node is nil if it has stopped.
func (e *event) happen(t *turns, n node) {
	v := e.visit
	if v == nil {
		e.ask(n)
		return
	}
	<-v.waiting
	if v.conn == 0 {
		t.lastConn++
		v.conn, t.voters[t.lastConn] = t.lastConn, v.socket
		if n != nil {
			n.Connected(v.conn, v.opening)
		}
	}
	switch {
	case n == nil:
		t.Hangup(v.conn)
	case t.voters[v.conn] == nil && (e.frame != nil || v.ending != host.Unreachable): // the node has hung up
	case e.frame == nil:
		delete(t.voters, v.conn)
		n.Disconnected(v.conn, v.ending)
	default:
		n.Frame(v.conn, e.frame)
	}
}

// eventsPerTurn bounds how long a peer, a timer or finished work waits for voters.
const eventsPerTurn = 64

// A voterInbox holds the voters' events that wait for a turn. One goroutine serves
// it, so thousands of voters never queue at the lock. The busier the replica is,
// the more events share a turn, and with it one message to the leader.
type voterInbox struct {
	mu      sync.Mutex
	events  []event
	spare   []event // room for the next, from those that were served last
	serving bool
}

func (l *voterInbox) add(t *turns, e event) {
	t.waiting.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.events = append(l.events, e); !l.serving {
		l.serving = true
		t.crew.Go(func() { l.serve(t) })
	}
}

func (l *voterInbox) serve(t *turns) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.events) > 0 {
		events := l.events
		l.events = l.spare
		l.mu.Unlock()
		for some := range slices.Chunk(events, eventsPerTurn) {
			t.serveEvents(some)
		}
		clear(events)
		l.mu.Lock()
		l.spare = events[:0]
	}
	l.serving = false
}

func (t *turns) serveEvents(events []event) {
	defer t.waiting.Add(-int32(len(events)))
	t.Lock()
	defer t.Unlock()
	for i := range events {
		if e := &events[i]; t.node == nil {
			e.happen(t, nil)
		} else {
			t.call(func(n node) { e.happen(t, n) })
		}
	}
}
