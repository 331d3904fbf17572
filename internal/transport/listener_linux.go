package transport

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Descriptors of ended connections are closed together, after closeDelay or once
// there are MaxUnclosed, since each close wakes the thread that directIO lets sleep.
const closeDelay = 2 * time.Second

// Streamline takes over a TCP listener and returns one that costs less for each
// connection, and never learns where a connection comes from. Any other kind of
// listener is returned as it is.
func Streamline(listener net.Listener) (net.Listener, error) {
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return listener, nil
	}
	defer tcp.Close() // the copy of its descriptor keeps the port
	file, err := tcp.File()
	if err != nil {
		return nil, err
	}
	l := &leanListener{file: file, address: tcp.Addr()}
	if l.raw, err = file.SyscallConn(); err == nil {
		err = l.configure()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

type leanListener struct {
	file    *os.File
	raw     syscall.RawConn
	address net.Addr
	closed  atomic.Bool

	mu       sync.Mutex
	unclosed []*os.File
}

func (l *leanListener) configure() (err error) {
	controlErr := l.raw.Control(func(fd uintptr) {
		err = errors.Join(
			// Connections inherit this.
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
			// The client speaks first, so one wake-up serves for both.
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1),
		)
	})
	return cmp.Or(controlErr, err)
}

func (l *leanListener) Addr() net.Addr { return l.address }

func (l *leanListener) Close() error {
	l.closed.Store(true)
	l.closeEnded()
	return l.file.Close()
}

func (l *leanListener) Accept() (net.Conn, error) {
	var conn uintptr
	var errno syscall.Errno
	err := l.raw.Read(func(fd uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR || errno == syscall.ECONNABORTED; {
			conn, _, errno = syscall.RawSyscall6(unix.SYS_ACCEPT4, fd, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil: // there is no deadline, so the file was closed
		return nil, net.ErrClosed
	case errno != 0:
		return nil, os.NewSyscallError("accept", errno)
	}
	c := &accepted{File: os.NewFile(conn, "connection"), listener: l}
	c.raw, _ = c.SyscallConn() // it fails only for a nil file
	return c, nil
}

func (l *leanListener) closeLater(file *os.File) {
	l.mu.Lock()
	l.unclosed = append(l.unclosed, file)
	n := len(l.unclosed)
	l.mu.Unlock()
	if n >= MaxUnclosed || l.closed.Load() {
		l.closeEnded()
	} else if n == 1 {
		time.AfterFunc(closeDelay, l.closeEnded)
	}
}

func (l *leanListener) closeEnded() {
	l.mu.Lock()
	files := l.unclosed
	l.unclosed = nil
	l.mu.Unlock()
	for _, file := range files {
		_ = file.Close() // the connection has already ended
	}
}

// An accepted connection has no addresses.
type accepted struct {
	*os.File
	raw      syscall.RawConn
	listener *leanListener
	closed   atomic.Bool
}

func (*accepted) LocalAddr() net.Addr  { return &net.TCPAddr{} }
func (*accepted) RemoteAddr() net.Addr { return &net.TCPAddr{} }

// Close ends the connection now, for the other end and for whoever reads or
// writes it here.
func (c *accepted) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	err := c.raw.Control(func(fd uintptr) {
		_, _, _ = syscall.RawSyscall(unix.SYS_SHUTDOWN, fd, unix.SHUT_RDWR, 0) // it fails if the other end has reset it
	})
	c.listener.closeLater(c.File)
	return err
}
