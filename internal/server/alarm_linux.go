package server

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"referendum/internal/base/self"
)

// An alarm wakes the one goroutine that waits for it, sometimes for nothing.
//
// It is the kernel's timer. One of Go's wakes a sleeping process twice, since the
// poller counts whole milliseconds, and wakes the runtime's monitor thread too.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	fd   uintptr
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm"), fd: uintptr(fd)}
	a.raw, _ = a.file.SyscallConn() // it fails only for a nil file
	return a, nil
}

// set replaces the time to ring, and must not follow close.
func (a *alarm) set(d time.Duration) { self.SetTimer(a.fd, d) }

func (a *alarm) ring() { _ = a.file.SetReadDeadline(time.Unix(1, 0)) } // it fails only after close

// wait reports false once the alarm is closed.
func (a *alarm) wait() bool {
	err := a.raw.Read(func(fd uintptr) bool {
		var rings uint64
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
		return errno != syscall.EAGAIN
	})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = a.file.SetReadDeadline(time.Time{})
	}
	return err == nil
}

func (a *alarm) close() { _ = a.file.Close() } // nothing was written
