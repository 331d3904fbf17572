package server

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHeld is the most bytes of answers that wait for each other: one TLS record.
	maxHeld = 16 << 10
	// holdTime is the longest that an answer waits for those that follow it.
	holdTime = 20 * time.Millisecond
)

// A webConn is a connection that net/http serves. If its client pipelines
// requests, their answers share a TLS record and a system call: they are held
// until net/http has no request left and reads again. For any other client it
// only passes calls on.
type webConn struct {
	net.Conn
	stopping <-chan struct{}

	// These belong to the goroutine that serves the connection.
	readDeadline time.Time
	between      bool // nothing has been read since the last answer ended

	pipelines atomic.Bool // a request has been seen to come before the last one's answer ended

	mu    sync.Mutex
	held  []byte
	timer *time.Timer
}

// answered is called after each answer. A client that pipelines never has to
// wait, so it is made to take turns with all else.
func (c *webConn) answered() {
	if c.between = true; c.pipelines.Load() {
		runtime.Gosched()
	}
}

func (c *webConn) Read(p []byte) (int, error) {
	// A read of one byte is another goroutine's, by which net/http learns that the
	// client has gone.
	if len(p) == 1 {
		n, err := c.Conn.Read(p)
		if n > 0 {
			c.pipelines.Store(true)
		}
		return n, err
	}
	if c.between = false; c.pipelines.Load() {
		if n := c.readReceived(p); n > 0 {
			return n, nil
		}
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(p)
}

// readReceived reads only what TLS has already taken from the kernel. A failure
// shows again at the next read.
func (c *webConn) readReceived(p []byte) int {
	_ = c.Conn.SetReadDeadline(time.Unix(1, 0))
	n, _ := c.Conn.Read(p)
	_ = c.Conn.SetReadDeadline(c.readDeadline)
	return n
}

func (c *webConn) SetReadDeadline(t time.Time) error {
	c.readDeadline = t
	return c.Conn.SetReadDeadline(t)
}

func (c *webConn) Write(p []byte) (int, error) {
	if c.between {
		c.pipelines.Store(true)
	}
	if c.pipelines.Load() {
		if c.hold(p) {
			return len(p), nil
		}
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(p)
}

func (c *webConn) hold(p []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held)+len(p) > maxHeld {
		return false
	}
	if len(c.held) == 0 {
		c.timer = time.AfterFunc(holdTime, func() { _ = c.flush() }) // TLS gives the error again at the next write
	}
	c.held = append(c.held, p...)
	return true
}

func (c *webConn) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held) == 0 {
		return nil
	}
	c.timer.Stop()
	_, err := c.Conn.Write(c.held)
	c.held = c.held[:0]
	return err
}

// SetWriteDeadline keeps an answer's deadline when net/http lifts it, since the
// answer may still be held.
func (c *webConn) SetWriteDeadline(t time.Time) error {
	if c.pipelines.Load() && t.IsZero() {
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}

// Close first sends what is held, unless the replica is stopping and cannot wait
// for a slow reader.
func (c *webConn) Close() error {
	select {
	case <-c.stopping:
	default:
		_ = c.flush() // the client may have gone
	}
	return c.Conn.Close()
}
