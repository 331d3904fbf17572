package transport

import (
	"errors"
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
	raw  interface{ Control(func(fd uintptr)) error }
	tcp  syscall.RawConn // if Go's poller has the socket
	last bool            // the connection is closed after the next write
}

func (d *directIO) init(conn net.Conn) {
	d.conn = conn
	// A wrapper must see every byte, even one that embeds a TCP connection.
	switch conn := conn.(type) {
	case *net.TCPConn:
		d.tcp, _ = conn.SyscallConn() // it fails only for a nil connection
		d.raw = d.tcp
	case *accepted:
		d.raw = conn
	}
}

// rawCall makes a system call that does not wait, on n items at p.
func rawCall(call, fd uintptr, p unsafe.Pointer, n, flags int) (int, syscall.Errno) {
	for {
		done, _, errno := syscall.RawSyscall6(call, fd, uintptr(p), uintptr(n), uintptr(flags), 0, 0)
		if errno == 0 {
			return int(done), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func transfer(call, fd uintptr, p []byte, flags int) (int, syscall.Errno) {
	return rawCall(call, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p), flags)
}

func (d *directIO) read(p []byte) (int, error) {
	if d.tcp == nil || len(p) == 0 {
		return d.conn.Read(p)
	}
	var n int
	var errno syscall.Errno
	err := d.tcp.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_RECVFROM, fd, p, 0)
		return errno != syscall.EAGAIN
	})
	if err != nil {
		return 0, readError(err)
	}
	return readResult(n, errno, len(p))
}

func readResult(n int, errno syscall.Errno, asked int) (int, error) {
	switch {
	case errno == syscall.EAGAIN:
		return 0, ErrNotYet
	case errno != 0:
		return 0, readError(os.NewSyscallError("read", errno))
	case n == 0 && asked > 0:
		return 0, io.EOF
	}
	return n, nil
}

// readError is a net.Error, by which crypto/tls and net/http know a deadline
// from a broken connection.
func readError(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return os.ErrDeadlineExceeded // it is one already, and net/http meets it in every request
	}
	return &net.OpError{Op: "read", Net: "tcp", Err: err}
}

// tryWrite returns how much of p the kernel took without waiting. An error
// counts as nothing taken, and the ordinary write that follows will meet it again.
func (d *directIO) tryWrite(p []byte) int {
	if d.raw == nil {
		return 0
	}
	flags, sent := unix.MSG_NOSIGNAL, 0
	if d.last {
		flags |= unix.MSG_MORE // so that these bytes and the end share a packet
	}
	_ = d.raw.Control(func(fd uintptr) { sent, _ = transfer(unix.SYS_SENDTO, fd, p, flags) })
	return sent
}

// discard throws away what has come, without waiting for more.
func (d *directIO) discard() {
	if d.raw != nil {
		_ = d.raw.Control(discard) // a closed connection has nothing left
	}
}

// discard comes before a close. Bytes left unread would cause a reset, which may
// overtake the last that were written.
func discard(fd uintptr) { _, _ = rawCall(unix.SYS_RECVFROM, fd, nil, maxVoterBacklog, unix.MSG_TRUNC) }

// peek returns what has come so far and leaves it to be read, if conn is a bare socket.
func peek(conn net.Conn, space []byte) (come []byte, ok bool) {
	var d directIO
	if d.init(conn); d.raw == nil {
		return nil, false
	}
	err := d.raw.Control(func(fd uintptr) {
		n, _ := transfer(unix.SYS_RECVFROM, fd, space, unix.MSG_PEEK)
		come = space[:n]
	})
	return come, err == nil
}

// HasLeft reports whether the other end is known to have closed conn, even with
// bytes still to be read.
func HasLeft(conn net.Conn) (left bool) {
	var d directIO
	if d.init(conn); d.raw != nil {
		_ = d.raw.Control(func(fd uintptr) { left = look(int32(fd), unix.POLLRDHUP) > 0 }) // the handshake meets the same error
	}
	return left
}

// look returns 1 if one of poll's events holds for fd now, 0 if none does, and -1
// if it could not tell.
func look(fd int32, events int16) int {
	asked, now := unix.PollFd{Fd: fd, Events: events}, unix.Timespec{}
	n, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
	return int(n)
}
