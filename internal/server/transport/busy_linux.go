package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// AwaitHellos has the kernel keep each connection to a port until its first bytes
// have come, so that IsPeer and TurnAway can see them.
func AwaitHellos(port *net.TCPListener) {
	if raw, err := port.SyscallConn(); err == nil {
		// After a failure they see only the bytes that have come by chance.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1) })
	}
}

// HasLeft reports whether the other end is known to have closed conn, even with
// bytes still to be read.
func HasLeft(conn net.Conn) (left bool) {
	withSocket(conn, func(fd int) {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		left = n > 0
	})
	return left
}
