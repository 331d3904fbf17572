package crowd

import (
	"bytes"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// bytesInFlight is the most that a line holds on their way in. More are only
// read later.
const bytesInFlight = 1 << 20

// A line is a connection to a server that is far away. It delivers everything, in
// order, half a round trip after it was sent. Only the voter's first packet passes
// at once, since the dial has waited for it.
//
// It has no goroutine. Whoever reads it also takes in what comes meanwhile, so a
// reader who is busy elsewhere can only make the way longer.
type line struct {
	net.Conn
	delay time.Duration
	cuts  cuts
	bytes *atomic.Int64

	// These are the reader's.
	incoming []packet
	held     int // bytes in incoming

	mu       sync.Mutex
	begun    bool
	stalled  time.Duration // of the next packet that is not the first
	outgoing []packet
	sender   *time.Timer // set for the first of outgoing
	wakeAt   time.Time   // the reader's deadline
	closed   bool
}

// A packet is some bytes on their way, and with an error it is the last.
type packet struct {
	data []byte
	err  error
	due  time.Time
}

func newLine(near net.Conn, roundTrip time.Duration, bytes *atomic.Int64) *line {
	return &line{Conn: near, delay: roundTrip / 2, bytes: bytes}
}

func (l *line) Read(p []byte) (int, error) {
	for len(l.incoming) == 0 || time.Now().Before(l.incoming[0].due) {
		var due time.Time
		if len(l.incoming) > 0 {
			due = l.incoming[0].due
		}
		if !l.listen(p, due) {
			return 0, net.ErrClosed
		}
	}
	return l.take(p)
}

// idle keeps the reader for a time, in which what comes goes on its way.
func (l *line) idle(d time.Duration) {
	for until := time.Now().Add(d); time.Now().Before(until); {
		if !l.listen(make([]byte, 16<<10), until) {
			return
		}
	}
}

// listen waits for one packet, but not past until unless that is zero. It
// reports false if the line is closed.
func (l *line) listen(space []byte, until time.Time) bool {
	if !l.setWake(until) {
		return false
	}
	if n := len(l.incoming); n > 0 && l.incoming[n-1].err != nil || l.held >= bytesInFlight {
		time.Sleep(time.Until(until))
		return true
	}
	n, err := l.Conn.Read(space)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return true
	}
	l.bytes.Add(int64(n))
	l.incoming, l.held = append(l.incoming, packet{bytes.Clone(space[:n]), err, l.cuts.arrival(time.Now().Add(l.delay))}), l.held+n
	return true
}

func (l *line) setWake(at time.Time) (open bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed && !at.Equal(l.wakeAt) {
		l.wakeAt = at
		_ = l.SetReadDeadline(at) // the read meets the same error
	}
	return !l.closed
}

// take reads from the first packet. An error stays, for every later Read.
func (l *line) take(p []byte) (int, error) {
	first := &l.incoming[0]
	n := copy(p, first.data)
	if first.data, l.held = first.data[n:], l.held-n; n == 0 {
		return 0, first.err
	}
	if len(first.data) == 0 && first.err == nil {
		l.incoming = slices.Delete(l.incoming, 0, 1)
	}
	return n, nil
}

func (l *line) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.send(packet{data: p})
	}
	return len(p), nil
}

// Close ends reading now, and the connection when the server would learn of it.
func (l *line) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return net.ErrClosed
	}
	l.closed = true
	err := l.SetReadDeadline(time.Unix(1, 0))
	l.send(packet{err: net.ErrClosed})
	return err
}

// stall makes the next packet late, and with it those that catch up with it.
func (l *line) stall(by time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stalled = max(l.stalled, by)
}

func (l *line) send(p packet) {
	now := time.Now()
	way := l.cuts.arrival(now.Add(l.delay + l.stalled)).Sub(now)
	if !l.begun || way == 0 && len(l.outgoing) == 0 {
		l.begun = true
		l.pass(p)
		return
	}
	p.data, p.due, l.stalled = bytes.Clone(p.data), now.Add(way), 0
	switch l.outgoing = append(l.outgoing, p); {
	case l.sender == nil:
		l.sender = time.AfterFunc(way, l.deliver)
	case len(l.outgoing) == 1:
		l.sender.Reset(way)
	}
}

// deliver passes on all that has come the whole way.
func (l *line) deliver() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.outgoing) > 0 {
		if wait := time.Until(l.outgoing[0].due); wait > 0 {
			l.sender.Reset(wait)
			return
		}
		next := l.outgoing[0]
		l.outgoing = slices.Delete(l.outgoing, 0, 1)
		l.pass(next)
	}
}

func (l *line) pass(p packet) {
	l.bytes.Add(int64(len(p.data)))
	if p.err == nil {
		_, _ = l.Conn.Write(p.data) // Read reports a failure
	} else {
		_ = l.Conn.Close() // nobody is left to tell
	}
}
