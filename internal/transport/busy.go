package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"referendum/protocol"
)

// This file is what passes before the TLS handshake, for a replica that cannot
// afford one with everybody. Nothing here waits, and nothing works on a connection
// that is not the kernel's own.

const (
	// peerPrefix begins the ALPN name of a link between replicas.
	peerPrefix = "referendum-peer/"
	// officialProtocol is an ALPN name that officials offer beside HTTP, and no server chooses.
	officialProtocol = "referendum-official"
)

// busyAlert is the TLS alert "internal error". busyRecord sends it as fatal.
const busyAlert = 80

var busyRecord = []byte{21, 3, 3, 0, 2, 2, busyAlert}

// maxHello is how much of a ClientHello is looked at.
const maxHello = 4 << 10

var hellos = sync.Pool{New: func() any { return new([maxHello]byte) }}

// WithSocket calls use with the descriptor of a connection or a port. It reports
// false if that has been closed, or is not the kernel's own.
func WithSocket(socket any, use func(fd int)) bool {
	own, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := own.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { use(int(fd)) }) == nil
}

// helloNames reports whether what has come of conn's ClientHello holds one of some names.
func helloNames(conn net.Conn, flags int, names ...string) (found bool) {
	space := hellos.Get().(*[maxHello]byte)
	defer hellos.Put(space)
	WithSocket(conn, func(fd int) {
		n, _, _ := unix.Recvfrom(fd, space[:], flags)
		found = n > 0 && slices.ContainsFunc(names, func(name string) bool { return bytes.Contains(space[:n], []byte(name)) })
	})
	return found
}

// IsOwn reports whether conn's ClientHello, which it leaves to be read, claims to be a
// replica's or an official's. Anybody can claim that, so package admission bounds how often it believes one address.
func IsOwn(conn net.Conn) bool { return helloNames(conn, unix.MSG_PEEK, peerPrefix, officialProtocol) }

// IsWebSocket reports whether conn's ClientHello, which it leaves to be read, looks like a browser's for a WebSocket.
// That offers HTTP/1.1 alone, where one for a request offers HTTP/2 as well, and our own programs add a name of ours.
func IsWebSocket(conn net.Conn) bool {
	return helloNames(conn, unix.MSG_PEEK, "\x00\x09\x08http/1.1") // with the lengths of the list and of the name
}

// TurnAway answers a ClientHello with an alert that stands for "come back after
// RetryAfter". It reads the ClientHello, since bytes left unread would cause a reset
// that may overtake the alert. A browser gets none, as it would not tell its page.
func TurnAway(conn net.Conn) {
	ofPrograms := []string{pinnedProtocol, pinnedName, peerPrefix}
	if helloNames(conn, unix.MSG_PEEK, ofPrograms...) && helloNames(conn, 0, ofPrograms...) {
		_, _ = conn.Write(busyRecord) // the client may have gone
	}
}

// explain returns the refusal that a failed handshake stands for, or else err.
// Nobody has signed it, so it must only ever make a client wait: whoever can
// forge it could as well hold the connection up.
func explain(err error) error {
	if isAlert(err, busyAlert) {
		return protocol.Refusal{Code: protocol.Overloaded, RetryAfter: RetryAfter}
	}
	return err
}

// isAlert reports whether err stands for a certain alert from the other end.
func isAlert(err error, alert tls.AlertError) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "remote error" && failure.Err.Error() == alert.Error()
}
