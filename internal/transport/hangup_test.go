package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
)

func TestOnlyThePeersOwnMachineHangsUp(t *testing.T) {
	dial := func(err error) error { return &net.OpError{Op: "dial", Net: "tcp", Err: err} }
	connect := func(errno syscall.Errno) error { return dial(os.NewSyscallError("connect", errno)) }
	for cause, want := range map[error]bool{
		connect(syscall.ECONNREFUSED):        true,
		connect(syscall.ECONNRESET):          true,
		fmt.Errorf("connecting: %w", io.EOF): true,

		connect(syscall.ENETUNREACH):   false,
		connect(syscall.EHOSTUNREACH):  false,
		connect(syscall.EADDRNOTAVAIL): false,
		connect(syscall.EACCES):        false,
		connect(syscall.EINVAL):        false,
		dial(context.DeadlineExceeded): false,

		dial(&net.DNSError{Err: "server misbehaving"}):                       false,
		dial(&net.DNSError{Err: "refused", UnwrapErr: syscall.ECONNREFUSED}): false,
	} {
		if got := HungUp(cause); got != want {
			t.Errorf("HungUp(%v) = %v", cause, got)
		}
	}
}
