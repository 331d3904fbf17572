package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Wire is the TCP connection beneath TLS. Its reads and writes do not tell Go's scheduler,
// which they need not, since they never block. Each call that did would wake its monitor thread.
type Wire struct {
	net.Conn
	raw     syscall.RawConn // nil if the connection is not the kernel's own
	in, out call
	intake  intake       // for the reader only
	stall   atomic.Int64 // a time.Duration, or zero if a write's deadline is final

	mu      sync.Mutex
	backlog int    // zero while writes wait, as they do at first; see neverWait
	spilt   []byte // what the kernel has not taken yet
	unsent  int    // those bytes, and the ones that are being written
	drained sync.Cond
	cause   error // of the first failure
}

// NewWire wraps a connection.
func NewWire(conn net.Conn) *Wire {
	w := &Wire{Conn: conn}
	w.drained.L = &w.mu
	if tcp, ok := conn.(*net.TCPConn); ok {
		w.raw, _ = tcp.SyscallConn() // it fails only for a nil connection
		w.in.prepare(syscall.SYS_READ, w.intake.beforeWait)
		w.out.prepare(syscall.SYS_WRITE, func(uintptr) bool { return false })
	}
	return w
}

// SyscallConn implements syscall.Conn.
func (w *Wire) SyscallConn() (syscall.RawConn, error) {
	if w.raw != nil {
		return w.raw, nil
	}
	if wrapper, ok := w.Conn.(syscall.Conn); ok {
		return wrapper.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// Read must not be called on two goroutines at once, which TLS sees to.
func (w *Wire) Read(p []byte) (int, error) {
	if w.raw == nil || len(p) == 0 {
		return w.Conn.Read(p)
	}
	n, err := w.in.run(w.raw.Read, p, true)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	w.intake.follow(p[:n])
	return n, err
}

// Write is like Read.
func (w *Wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	if w.backlog == 0 {
		w.mu.Unlock()
		return w.writeAll(p)
	}
	defer w.mu.Unlock()
	rest := p
	if w.cause == nil && w.unsent == 0 && w.raw != nil {
		n, err := w.out.run(w.raw.Write, p, false)
		if rest = p[n:]; err != nil {
			w.broken(err)
		}
	}
	if w.cause == nil && len(rest) > 0 {
		w.spill(rest)
	}
	if w.cause != nil {
		return 0, w.cause
	}
	return len(p), nil
}

func (w *Wire) writeAll(p []byte) (sent int, err error) {
	if w.raw == nil {
		return w.Conn.Write(p)
	}
	for sent < len(p) && err == nil {
		var n int
		if n, err = w.out.run(w.raw.Write, p[sent:], false); n == 0 && err == nil {
			n, err = w.awaitRoom(p[sent:])
		}
		sent += n
	}
	return sent, err
}

// awaitRoom writes once the kernel takes more, which is only when a third of its buffer has left.
// On a slow or full line that can outlast any deadline, so one that is still getting somewhere has its time anew.
func (w *Wire) awaitRoom(p []byte) (int, error) {
	before := pathOf(w).acknowledged
	n, err := w.out.run(w.raw.Write, p, true)
	if stall := time.Duration(w.stall.Load()); stall > 0 && errors.Is(err, os.ErrDeadlineExceeded) && pathOf(w).acknowledged >= before+leastProgress {
		return 0, w.SetWriteDeadline(time.Now().Add(stall))
	}
	return n, err
}

// keepWhileMoving has each write that meets its deadline go on, until the other end has taken next to nothing for some time.
func (w *Wire) keepWhileMoving(stall time.Duration) { w.stall.Store(int64(stall)) }

// neverWait makes each later Write return at once. What the kernel does not take is
// left to a goroutine. With more than backlog bytes left to it, the connection is closed.
func (w *Wire) neverWait(backlog int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backlog = backlog
	w.keepWhileMoving(stallTimeout)
}

func (w *Wire) spill(p []byte) {
	if len(p) > w.backlog-w.unsent {
		w.cause = ErrBacklog
		go w.Close() // which waits for the goroutine that writes
		return
	}
	if w.unsent == 0 {
		go w.drain()
	}
	w.spilt, w.unsent = append(w.spilt, p...), w.unsent+len(p)
}

func (w *Wire) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.cause == nil && len(w.spilt) > 0 {
		next := w.spilt[:min(len(w.spilt), recordSize)]
		w.spilt = w.spilt[len(next):]
		w.mu.Unlock()
		_ = w.SetWriteDeadline(time.Now().Add(stallTimeout)) // the write meets the same error
		_, err := w.writeAll(next)
		_ = w.SetWriteDeadline(time.Time{})
		w.mu.Lock()
		if w.unsent -= len(next); err != nil {
			w.broken(err)
		}
	}
	w.spilt, w.unsent = nil, 0
	w.drained.Broadcast()
}

// broken ends writing. The reader still gets what the other end had sent, unless that end has stalled.
func (w *Wire) broken(err error) {
	if w.cause == nil {
		w.cause = err
	}
	limit := time.Now()
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		limit = limit.Add(closeTimeout)
	}
	_ = w.SetReadDeadline(limit) // a closed connection needs none
}

// finish closes the connection once all has been written, or after closeTimeout.
// TLS's own goodbye is left out, since every message carries its length.
func (w *Wire) finish() error {
	w.mu.Lock()
	if w.unsent > 0 {
		defer time.AfterFunc(closeTimeout, func() { _ = w.Close() }).Stop()
	}
	for w.unsent > 0 {
		w.drained.Wait()
	}
	cause := w.cause
	w.mu.Unlock()
	_ = w.Close() // it may be closed already
	return cause
}

// A call is the reads, or the writes, of one connection.
type call struct {
	trap  uintptr
	try   func(fd uintptr) (done bool) // made once, so that a call allocates nothing
	bytes []byte
	wait  bool
	n     int
	errno syscall.Errno
}

// prepare takes what to do before each wait, which reports whether to try again first.
func (c *call) prepare(trap uintptr, beforeWait func(fd uintptr) (again bool)) {
	c.trap = trap
	c.try = func(fd uintptr) bool {
		for again := true; again; {
			c.n, c.errno = transfer(c.trap, fd, c.bytes)
			again = c.errno == syscall.EINTR || c.errno == syscall.EAGAIN && c.wait && beforeWait(fd)
		}
		return c.errno != syscall.EAGAIN || !c.wait
	}
}

func (c *call) run(poll func(func(uintptr) bool) error, p []byte, wait bool) (int, error) {
	c.bytes, c.wait = p, wait
	err := poll(c.try)
	c.bytes = nil
	switch {
	case err != nil, c.errno == syscall.EAGAIN:
		return 0, err
	case c.errno != 0:
		return 0, &net.OpError{Op: "transfer", Net: "tcp", Err: c.errno}
	}
	return c.n, nil
}
