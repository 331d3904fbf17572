//go:build !linux

package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// AwaitHellos has no way to wait for a connection's first bytes here.
func AwaitHellos(*net.TCPListener) {}

// HasLeft reports false, since there is no way to know before reading.
func HasLeft(net.Conn) bool { return false }

// IsStuck is not known here.
func IsStuck(net.Conn) bool { return false }

// Carried is not known here.
func Carried(net.Conn) uint64 { return 0 }

// DelayAcks leaves acknowledgements as they are here.
func DelayAcks(*net.TCPListener) {}

func unreachable(net.Conn, time.Duration) bool { return false }

func pathOf(net.Conn) pathState { return pathState{} }

func overdue(net.Conn, [2]time.Time) bool { return false }

func delayAcks(any) {}

func ackNow(net.Conn) {}

func holdForClose(net.Conn) {}

func keepLittleUnsent(net.Conn) {}

func wakeAfter(uintptr, int) {}

// transfer reads or writes a socket that does not block.
func transfer(trap, fd uintptr, p []byte) (int, syscall.Errno) {
	call := syscall.Read
	if trap == syscall.SYS_WRITE {
		call = syscall.Write
	}
	n, err := call(int(fd), p)
	errno, _ := errors.AsType[syscall.Errno](err)
	return n, errno
}
