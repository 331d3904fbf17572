package self

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SetTimer has an open timerfd ring once, in d from now, which must be positive.
// The call never waits, so the scheduler is not told of it.
func SetTimer(fd uintptr, d time.Duration) {
	at := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&at)), 0, 0, 0) // a positive time is never refused
}
