package transport

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"referendum/internal/base/self"
)

// Streamline takes over a TCP listener and returns one that costs less for each
// connection, and never learns where a connection comes from. Any other kind of
// listener is returned as it is.
func Streamline(listener net.Listener) (net.Listener, error) {
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return listener, nil
	}
	defer tcp.Close() // the copy of its descriptor keeps the port
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	defer poller.release() // the port is one of its connections
	var port int
	controlErr := raw.Control(func(fd uintptr) { port, err = configure(fd) })
	if err = cmp.Or(controlErr, err); err != nil {
		return nil, err
	}
	return &leanListener{poller.adopt(int32(port)), tcp.Addr()}, nil
}

// configure sets a listening socket up, and returns a copy of its descriptor.
func configure(fd uintptr) (int, error) {
	self.ExpectDescriptors(fd)
	err := errors.Join(
		// Connections inherit this.
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		// The client speaks first, so one wake-up serves for both.
		unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1),
	)
	if err != nil {
		return 0, err
	}
	return unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
}

type leanListener struct {
	port    *accepted
	address net.Addr
}

func (l *leanListener) Addr() net.Addr { return l.address }
func (l *leanListener) Close() error   { return l.port.Close() }

func (l *leanListener) Accept() (net.Conn, error) {
	port := l.port
	port.mu.Lock()
	defer port.mu.Unlock()
	for {
		if err := port.await(&port.in, canRead); err != nil {
			return nil, err
		}
		conn, _, errno := syscall.RawSyscall6(unix.SYS_ACCEPT4, uintptr(port.fd), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch errno {
		case 0:
			// An accept that finds nobody has made a socket all the same.
			port.in.spent = look(port.fd, unix.POLLIN) == 0
			return port.poller.adopt(int32(conn)), nil
		case syscall.EAGAIN:
			port.in.spent = true
		case syscall.EINTR, syscall.ECONNABORTED:
		default:
			return nil, os.NewSyscallError("accept", errno)
		}
	}
}
