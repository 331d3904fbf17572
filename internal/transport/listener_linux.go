package transport

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"referendum/internal/self"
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
	file, err := tcp.File()
	if err != nil {
		return nil, err
	}
	l := &leanListener{file: file, address: tcp.Addr()}
	if l.raw, err = file.SyscallConn(); err == nil {
		err = l.configure()
	}
	if err == nil {
		l.poller, err = newPoller()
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
	poller  *poller
}

func (l *leanListener) configure() (err error) {
	controlErr := l.raw.Control(func(fd uintptr) {
		self.ExpectDescriptors(fd)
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
	defer l.poller.release()
	return l.file.Close()
}

func (l *leanListener) Accept() (net.Conn, error) {
	var c *accepted
	var errno syscall.Errno
	err := l.raw.Read(func(fd uintptr) bool {
		var conn uintptr
		for errno = syscall.EINTR; errno == syscall.EINTR || errno == syscall.ECONNABORTED; {
			conn, _, errno = syscall.RawSyscall6(unix.SYS_ACCEPT4, fd, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		}
		if errno == 0 {
			c = l.poller.adopt(int32(conn)) // Close waits for this function, so the poller is open
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil: // there is no deadline, so the file was closed
		return nil, net.ErrClosed
	case errno != 0:
		return nil, os.NewSyscallError("accept", errno)
	}
	return c, nil
}
