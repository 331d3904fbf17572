package transport

import (
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	canRead  = unix.EPOLLIN | unix.EPOLLRDHUP
	canWrite = unix.EPOLLOUT
	hasEnded = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// An accepted connection, or the port itself, is a bare descriptor, and has no addresses. No call on
// the descriptor waits, so each is made under the lock, and none after Close.
type accepted struct {
	poller *poller
	fd     int32

	mu      sync.Mutex
	changed sync.Cond
	closed  bool
	epoll   int    // the poller's that has it
	watched uint32 // the events that the poller tells of
	ended   bool   // the other end sends no more
	in, out direction
	notify  func() // see whenReadable

	timer *time.Timer // wakes whoever waits
	rings time.Time   // when it will, or zero
}

type direction struct {
	spent    bool // the kernel has no bytes, or no room, and will tell when it has
	deadline time.Time
}

func (d *direction) expired() bool { return !d.deadline.IsZero() && time.Until(d.deadline) <= 0 }

func (*accepted) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (*accepted) RemoteAddr() net.Addr { return &net.TCPAddr{} }

// change runs fn under the lock, and then wakes whoever can go on.
func (c *accepted) change(fn func()) {
	c.mu.Lock()
	fn()
	var notify func()
	if c.notify != nil && !c.mustWait(&c.in) {
		notify, c.notify = c.notify, nil
	}
	c.mu.Unlock()
	c.changed.Broadcast()
	if notify != nil {
		notify()
	}
}

func (c *accepted) hear(events uint32) {
	c.change(func() {
		c.ended = c.ended || events&hasEnded != 0
		c.in.spent = c.in.spent && events&(canRead|hasEnded) == 0
		c.out.spent = c.out.spent && events&(canWrite|hasEnded) == 0
	})
}

func (c *accepted) mustWait(d *direction) bool { return d.spent && !c.closed && !d.expired() }

func (c *accepted) watch(events uint32) {
	if c.watched&events != 0 {
		return
	}
	op := unix.EPOLL_CTL_MOD
	if c.watched == 0 {
		op = unix.EPOLL_CTL_ADD
	}
	if c.watched |= events; watch(c.epoll, op, int(c.fd), c.watched) != nil {
		c.close() // it would wait for ever
		c.changed.Broadcast()
	}
}

// hasten keeps a connection that is no voter's from waiting while the poller dozes.
func hasten(conn net.Conn) {
	c, ok := conn.(*accepted)
	if !ok {
		return
	}
	c.change(func() {
		if c.watched != 0 && !c.closed {
			_ = watch(c.epoll, unix.EPOLL_CTL_DEL, int(c.fd), 0) // it is there
		}
		c.epoll, c.watched = c.poller.prompt, 0
	})
}

// await returns nil once a call in that direction is worth making.
func (c *accepted) await(d *direction, events uint32) error {
	for {
		switch {
		case c.closed:
			return net.ErrClosed
		case d.expired():
			return os.ErrDeadlineExceeded
		case !d.spent:
			return nil
		}
		if c.watch(events); !c.closed {
			c.wakeBy(d.deadline)
			c.changed.Wait()
		}
	}
}

// wakeBy leaves alone a timer that rings too early. HTTP moves its deadlines on with
// every request, and so sets the timer only when it has rung.
func (c *accepted) wakeBy(deadline time.Time) {
	if deadline.IsZero() || !c.rings.IsZero() && !c.rings.After(deadline) {
		return
	}
	c.stopTimer()
	c.rings = deadline
	c.timer = time.AfterFunc(time.Until(deadline), func() { c.change(c.stopTimer) })
}

// stopTimer must be followed by a broadcast or by wakeBy, so that no deadline is missed.
func (c *accepted) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
		c.timer, c.rings = nil, time.Time{}
	}
}

func (c *accepted) Read(p []byte) (int, error) {
	for {
		if n, err := c.read(p, true); err != ErrNotYet { //nolint:errorlint // it is never wrapped
			return n, err
		}
	}
}

// readNow implements notifier.
func (c *accepted) readNow(p []byte) (int, error) { return c.read(p, false) }

func (c *accepted) read(p []byte, wait bool) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !wait && c.mustWait(&c.in) {
		return 0, ErrNotYet
	}
	if err := c.await(&c.in, canRead); err != nil {
		return 0, readError(err)
	}
	n, errno := transfer(unix.SYS_RECVFROM, uintptr(c.fd), p, 0)
	// A short read has emptied the socket, so the next would be in vain. But the
	// end of the stream may lie behind it, and that is told only once.
	c.in.spent = errno == syscall.EAGAIN || 0 < n && n < len(p) && !c.ended
	return readResult(n, errno, len(p))
}

// whenReadable implements notifier.
func (c *accepted) whenReadable(notify func()) {
	c.change(func() {
		c.stopTimer() // that of the handshake would wake the process for nothing
		if c.notify = notify; !c.closed {
			c.watch(canRead)
		}
	})
}

func (c *accepted) Write(p []byte) (sent int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for sent < len(p) {
		if err := c.await(&c.out, canWrite); err != nil {
			return sent, &net.OpError{Op: "write", Net: "tcp", Err: err}
		}
		n, errno := transfer(unix.SYS_SENDTO, uintptr(c.fd), p[sent:], unix.MSG_NOSIGNAL)
		if c.out.spent = errno == syscall.EAGAIN; errno != 0 && !c.out.spent {
			return sent, &net.OpError{Op: "write", Net: "tcp", Err: os.NewSyscallError("write", errno)}
		}
		sent += n
	}
	return sent, nil
}

// Control runs fn with the descriptor, as syscall.RawConn's does.
func (c *accepted) Control(fn func(fd uintptr)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	fn(uintptr(c.fd))
	return nil
}

func (c *accepted) SetDeadline(t time.Time) error {
	c.change(func() { c.in.deadline, c.out.deadline = t, t })
	return nil
}

func (c *accepted) SetReadDeadline(t time.Time) error {
	c.change(func() { c.in.deadline = t })
	return nil
}

func (c *accepted) SetWriteDeadline(t time.Time) error {
	c.change(func() { c.out.deadline = t })
	return nil
}

// Close ends the connection now. The kernel still sends what it has taken.
func (c *accepted) Close() (err error) {
	c.change(func() {
		if c.closed {
			err = net.ErrClosed
		} else {
			c.close()
		}
	})
	return err
}

func (c *accepted) close() {
	c.closed = true
	c.stopTimer()
	c.poller.forget(c.fd)
	discard(uintptr(c.fd))
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOSE, uintptr(c.fd), 0, 0) // a socket is closed whatever this returns
}
