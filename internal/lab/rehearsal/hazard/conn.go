package hazard

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"referendum/internal/transport"
)

const (
	// mostHeld is the bytes that a connection holds in each direction, as a socket's buffers might.
	mostHeld = 1 << 20
	// linger is how long a closed connection keeps trying to deliver its last bytes.
	linger = 30 * time.Second
)

// A conn is a socket whose bytes pass late, or not at all, while a fault is in force.
// At other times they pass straight through, so that a replica costs what a real one does.
type conn struct {
	net.Conn
	socket  syscall.Conn
	world   *World
	address string

	mu              sync.Mutex
	in, out         held
	ending          error // what the socket gave after the bytes in the queue
	readBy, writeBy time.Time
	wakeAt          time.Time // when the reader must leave the socket for a packet that is due, if not zero
	closed          bool
	changed         chan struct{} // nil unless somebody waits for a change of the above
}

type packet struct {
	data []byte // none at the end of the stream
	due  time.Time
}

// held is the packets that a fault holds up in one direction.
type held struct {
	packets []packet
	bytes   int
}

func (h *held) add(data []byte, delay time.Duration) {
	h.packets = append(h.packets, packet{bytes.Clone(data), time.Now().Add(delay)})
	h.bytes += len(data)
}

// remove takes n bytes off the first packet.
func (h *held) remove(n int) {
	first := &h.packets[0]
	first.data, h.bytes = first.data[n:], h.bytes-n
	if len(first.data) == 0 {
		*first, h.packets = packet{}, h.packets[1:]
	}
}

func (w *World) wrap(socket net.Conn, address string) net.Conn {
	wire := transport.NewWire(socket)
	return &conn{Conn: wire, socket: wire, world: w, address: address}
}

// SyscallConn lets a crowded replica see who is a peer and who has left, as a real one does.
// It hides the socket during a fault, of which the kernel knows nothing.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if !c.world.now.Load().spares(c.address) {
		return nil, errors.ErrUnsupported
	}
	return c.socket.SyscallConn()
}

// Read also takes in what comes while it waits, so a reader who is busy elsewhere can only make the way longer.
func (c *conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(p) > 0 {
		if err := c.failure(c.readBy); err != nil {
			return 0, err
		}
		switch now := c.world.now.Load(); {
		case len(c.in.packets) == 0:
			if n := c.listen(p); n > 0 {
				return n, nil
			}
		case !now.reaches(c.address):
			c.wait(now, c.readBy)
		case time.Now().Before(c.in.packets[0].due):
			c.listenUntil(p, now, earlier(c.in.packets[0].due, c.readBy))
		case c.in.packets[0].data == nil:
			return 0, c.ending
		default:
			n := copy(p, c.in.packets[0].data)
			c.in.remove(n)
			return n, nil
		}
	}
	return 0, nil
}

// listen reads the socket once. It returns how many bytes may pass at once, and holds any others.
func (c *conn) listen(p []byte) int {
	c.mu.Unlock()
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	switch now := c.world.now.Load(); {
	case n > 0 && len(c.in.packets) == 0 && now.spares(c.address):
		return n
	case n > 0:
		c.in.add(p[:n], now.Delay)
	case err != nil && !errors.Is(err, os.ErrDeadlineExceeded):
		c.ending = err
		c.in.add(nil, now.Delay)
	}
	return 0
}

// listenUntil waits for a packet that is not due yet, or for the next one behind it.
func (c *conn) listenUntil(p []byte, now *epoch, until time.Time) {
	if c.ending != nil || c.in.bytes >= mostHeld {
		c.wait(now, until)
		return
	}
	c.wakeAt = until
	_ = c.Conn.SetReadDeadline(until) // the read meets the same error
	c.listen(p)
	c.wakeAt = time.Time{}
	_ = c.Conn.SetReadDeadline(c.readBy)
}

// Write must not be called on two goroutines at once, which TLS sees to.
func (c *conn) Write(p []byte) (int, error) {
	if taken, err := c.hold(p); err != nil {
		return 0, err
	} else if taken {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// hold reports false if the bytes may pass at once.
func (c *conn) hold(p []byte) (taken bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		if err := c.failure(c.writeBy); err != nil {
			return false, err
		}
		switch now := c.world.now.Load(); {
		case len(p) == 0:
			return true, nil
		case len(c.out.packets) == 0 && now.spares(c.address):
			return false, nil
		case c.out.bytes < mostHeld:
			c.send(p, now.Delay)
			return true, nil
		default:
			c.wait(now, c.writeBy)
		}
	}
}

func (c *conn) send(data []byte, delay time.Duration) {
	c.out.add(data, delay)
	if len(c.out.packets) == 1 {
		_ = c.Conn.SetWriteDeadline(time.Time{}) // the replica's does not apply to bytes that have left it
		go c.deliver()
	}
}

// deliver runs while packets are on their way out.
func (c *conn) deliver() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.out.packets) > 0 {
		first, now := c.out.packets[0], c.world.now.Load()
		var giveUp time.Time
		if c.closed {
			giveUp = c.writeBy
		}
		switch {
		case time.Now().Before(first.due):
			c.wait(now, first.due)
		case !now.reaches(c.address) && !passed(giveUp):
			c.wait(now, giveUp)
		case first.data == nil || passed(giveUp):
			_ = c.Conn.Close() // nobody is left to tell
			return
		default:
			c.mu.Unlock()
			_, _ = c.Conn.Write(first.data) // the reader learns of a failure
			c.mu.Lock()
			c.out.remove(len(first.data))
			c.announce()
		}
	}
	_ = c.Conn.SetWriteDeadline(c.writeBy) // the next write meets the same error
}

// Close ends reading and writing now, and the connection when the other end would learn of it.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil
	}
	c.closed, c.writeBy = true, time.Now().Add(linger)
	c.announce()
	now := c.world.now.Load()
	if len(c.out.packets) == 0 && now.spares(c.address) {
		return c.Conn.Close()
	}
	c.send(nil, now.Delay)
	return errors.Join(c.Conn.SetReadDeadline(time.Unix(1, 0)), c.Conn.SetWriteDeadline(c.writeBy))
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.readBy = t
	c.announce()
	if !c.wakeAt.IsZero() {
		t = earlier(c.wakeAt, t)
	}
	_ = c.Conn.SetReadDeadline(t) // a failure may be news that a fault withholds
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.writeBy = t
	c.announce()
	if len(c.out.packets) == 0 {
		_ = c.Conn.SetWriteDeadline(t) // as above
	}
	return nil
}

// failure returns why a read or a write with some deadline cannot go on, if it cannot.
func (c *conn) failure(deadline time.Time) error {
	switch {
	case c.closed:
		return net.ErrClosed
	case passed(deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

// wait gives up the lock until the connection or the conditions change, or until a time that is not zero.
func (c *conn) wait(now *epoch, until time.Time) {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	var due <-chan time.Time
	if !until.IsZero() {
		due = time.After(time.Until(until))
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-changed:
	case <-now.over:
	case <-due:
	}
}

func (c *conn) announce() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// earlier returns t, or a deadline that comes before it.
func earlier(t, deadline time.Time) time.Time {
	if !deadline.IsZero() && deadline.Before(t) {
		return deadline
	}
	return t
}
