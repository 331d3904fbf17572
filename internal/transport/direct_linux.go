package transport

import (
	"net"
	"syscall"
)

// directIO reaches the kernel's socket, if conn is a bare TCP connection.
type directIO struct {
	conn net.Conn
	raw  syscall.RawConn
}

func (d *directIO) init(conn net.Conn) {
	d.conn = conn
	// A wrapper must see every byte, even one that embeds a TCP connection.
	if tcp, ok := conn.(*net.TCPConn); ok {
		d.raw, _ = tcp.SyscallConn() // it fails only for a nil connection
	}
}

func (d *directIO) read(p []byte) (int, error) { return d.conn.Read(p) }

// tryWrite returns how much of p the kernel took without waiting. An error
// counts as nothing taken, and the ordinary write that follows will meet it again.
func (d *directIO) tryWrite(p []byte) (sent int) {
	if d.raw != nil {
		_ = d.raw.Write(func(fd uintptr) bool {
			sent, _ = syscall.Write(int(fd), p)
			return true
		})
	}
	return max(sent, 0)
}
