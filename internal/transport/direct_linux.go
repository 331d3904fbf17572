package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directIO reads and writes the kernel's socket, if conn is a bare one.
//
// The socket never blocks, so the calls are made without telling the Go
// scheduler. Telling it wakes its monitor thread, which then polls every 20 µs
// until the process is idle again, and in a replica that sleeps between voters
// that costs more than the calls do. Waiting is still left to the scheduler.
type directIO struct {
	conn net.Conn
	raw  syscall.RawConn
}

func (d *directIO) init(conn net.Conn) {
	d.conn = conn
	// A wrapper must see every byte, even one that embeds a TCP connection.
	switch conn := conn.(type) {
	case *net.TCPConn:
		d.raw, _ = conn.SyscallConn() // it fails only for a nil connection
	case *accepted:
		d.raw = conn.raw
	}
}

func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (d *directIO) read(p []byte) (int, error) {
	if d.raw == nil || len(p) == 0 {
		return d.conn.Read(p)
	}
	var n int
	var errno syscall.Errno
	err := d.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(syscall.SYS_READ, fd, p)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, readError(err)
	case errno != 0:
		return 0, readError(os.NewSyscallError("read", errno))
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// readError is a net.Error, by which crypto/tls and net/http know a deadline
// from a broken connection.
func readError(err error) error { return &net.OpError{Op: "read", Net: "tcp", Err: err} }

// tryWrite returns how much of p the kernel took without waiting. An error
// counts as nothing taken, and the ordinary write that follows will meet it again.
func (d *directIO) tryWrite(p []byte) (sent int) {
	if d.raw != nil {
		_ = d.raw.Write(func(fd uintptr) bool {
			sent, _ = transfer(syscall.SYS_WRITE, fd, p)
			return true
		})
	}
	return sent
}

// discard throws away a ClientHello that has come, without waiting for one.
func (d *directIO) discard() {
	if d.raw != nil {
		_ = d.raw.Control(func(fd uintptr) { // a closed connection has nothing left
			var space [maxHello]byte
			_, _ = transfer(syscall.SYS_READ, fd, space[:])
		})
	}
}

// peek returns what has come so far and leaves it to be read, if conn is a bare socket.
func peek(conn net.Conn, space []byte) (come []byte, ok bool) {
	var d directIO
	if d.init(conn); d.raw == nil {
		return nil, false
	}
	err := d.raw.Control(func(fd uintptr) {
		n, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(space))), uintptr(len(space)), unix.MSG_PEEK, 0, 0)
		if errno == 0 {
			come = space[:n]
		}
	})
	return come, err == nil
}

// HasLeft reports whether the other end is known to have closed conn, even with
// bytes still to be read.
func HasLeft(conn net.Conn) (left bool) {
	var d directIO
	if d.init(conn); d.raw != nil {
		_ = d.raw.Control(func(fd uintptr) { // the handshake meets the same error
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			left = n > 0
		})
	}
	return left
}
