package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// A halfClosed is a descriptor of a connection whose voter has left.
type halfClosed int

// holdOpen returns a second descriptor of conn, so that closing the first sends nothing.
func holdOpen(conn net.Conn) (socket halfClosed, ok bool) {
	WithSocket(conn, func(fd int) {
		second, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		socket, ok = halfClosed(second), err == nil
	})
	return socket, ok
}

// finish sends the FIN, which the kernel repeats until it is acknowledged. It reports false if the connection has been reset meanwhile.
func (s halfClosed) finish() bool { return unix.Shutdown(int(s), unix.SHUT_WR) == nil }

// outcome reports whether the FIN has been dealt with, and whether by an acknowledgement.
// A reset does not count, since a firewall that keeps the voters out may have sent it.
func (s halfClosed) outcome() (ended, acknowledged bool) {
	info, err := tcpInfo(int(s))
	if err != nil || info.Unacked > 0 || info.State != unix.BPF_TCP_CLOSE && info.State != unix.BPF_TCP_FIN_WAIT2 {
		return false, false
	}
	failure, err := unix.GetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_ERROR)
	return true, err == nil && failure == 0
}

func (s halfClosed) close() { _ = unix.Close(int(s)) } // nothing is left to lose
