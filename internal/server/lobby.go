package server

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"referendum/internal/server/transport"
)

const (
	// A surge is better queued than refused. So nobody is turned away for time
	// until somebody has waited surgeWait, and then only those who can expect to
	// wait more than fairWait. Whoever has waited longestWait is turned away too.
	surgeWait   = 2 * time.Second
	fairWait    = 4 * time.Second
	longestWait = 8 * time.Second

	// Looking at a connection takes a system call. That is saved while fewer than
	// shortLine wait, and for less than shortWait.
	shortLine = 8
	shortWait = 100 * time.Millisecond

	// spareSeats are there even when every share of the connections is used up.
	spareSeats = 256
)

// A lobby holds connections whose handshakes have not begun. One costs a
// descriptor and no goroutine, and turning it away costs no cryptography.
type lobby struct {
	bell    chan struct{} // rings after an entry, and is closed with the lobby
	unused  func() int    // descriptors that the lobby may borrow
	refused atomic.Int64

	mu        sync.Mutex
	urgent    line // replicas and relayed legs, which finish work that is under way
	newcomers line
}

func newLobby(unused func() int) *lobby { return &lobby{bell: make(chan struct{}, 1), unused: unused} }

// A line is first come, first served.
type line struct {
	seats []seat
}

type seat struct {
	conn  net.Conn
	since time.Duration
	ahead int // how many were in the line then
}

func (l *line) push(conn net.Conn, now time.Duration) {
	l.seats = append(l.seats, seat{conn, now, len(l.seats)})
}

func (l *line) pop() net.Conn { return shift(&l.seats).conn }

// shift takes the first out of a queue. One that becomes empty keeps its room, since
// most hold only one at a time.
func shift[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	if len(*queue) == 1 {
		*queue = (*queue)[:0]
	} else {
		*queue = (*queue)[1:]
	}
	return first
}

// waited returns how long the first in the line has been there.
func (l *line) waited(now time.Duration) time.Duration {
	if len(l.seats) == 0 {
		return 0
	}
	return now - l.seats[0].since
}

// tooLong judges by the pace at which the first in the line got to the front.
// The first's wait alone would tell of the line as it was seconds ago.
func (l *line) tooLong(now time.Duration) bool {
	waited := l.waited(now)
	return waited > surgeWait && waited*time.Duration(len(l.seats)) > fairWait*time.Duration(l.seats[0].ahead)
}

func (l *lobby) len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.urgent.seats) + len(l.newcomers.seats)
}

// enter seats a connection, or turns it away at once.
func (l *lobby) enter(conn net.Conn, now time.Duration) {
	if !l.seat(conn, now) {
		l.turnAway(conn)
		return
	}
	select {
	case l.bell <- struct{}{}:
	default:
	}
}

func (l *lobby) seat(conn net.Conn, now time.Duration) bool {
	seats := l.unused() + spareSeats
	l.mu.Lock()
	defer l.mu.Unlock()
	taken := len(l.urgent.seats) + len(l.newcomers.seats)
	switch {
	case taken >= seats:
		return false
	case taken < shortLine && l.newcomers.waited(now) < shortWait:
		l.newcomers.push(conn, now)
	case !transport.IsNewcomer(conn):
		l.urgent.push(conn, now)
	case taken >= seats-seats/8 || l.newcomers.tooLong(now):
		return false
	default:
		l.newcomers.push(conn, now)
	}
	return true
}

func (l *lobby) turnAway(conn net.Conn) {
	l.refused.Add(1)
	transport.TurnAway(conn, retryAfter)
}

// prune turns away those who have waited too long, and reports whether anybody is left.
func (l *lobby) prune(now time.Duration) (occupied bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, line := range []*line{&l.urgent, &l.newcomers} {
		for line.waited(now) > longestWait {
			l.turnAway(line.pop())
		}
		occupied = occupied || len(line.seats) > 0
	}
	return occupied
}

// next returns the connection whose turn it is, or nil if nobody is still there.
func (l *lobby) next(now time.Duration) net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, line := range []*line{&l.urgent, &l.newcomers} {
		for len(line.seats) > 0 {
			// A voter who waits dials other replicas too, and drops all but the quickest.
			waited, conn := line.waited(now), line.pop()
			if waited < shortWait || !transport.HasLeft(conn) {
				return conn
			}
			_ = conn.Close() // there is nobody to tell
		}
	}
	return nil
}

// close ends every connection. Nobody may enter afterwards.
func (l *lobby) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.bell)
	for _, line := range []*line{&l.urgent, &l.newcomers} {
		for len(line.seats) > 0 {
			_ = line.pop().Close() // the client tries another replica
		}
	}
}
