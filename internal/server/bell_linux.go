package server

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A bell is a timer of the kernel's. It wakes a sleeping process once. One of
// Go's also wakes the monitor thread twice, and starts a goroutine.
type bell struct {
	file *os.File
	raw  syscall.RawConn
}

// newBell returns nil if the kernel gives none. A call of ring waits for the one before it.
func newBell(ring func()) *bell {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	b := &bell{file: os.NewFile(uintptr(fd), "bell")}
	b.raw, _ = b.file.SyscallConn() // it fails only for a nil file
	go func() {
		// The timer need not be read, since setting it clears it. This ends once the file is closed.
		_ = b.raw.Read(func(uintptr) bool {
			ring()
			return false
		})
	}()
	return b
}

// set has it ring after a positive time, and not when it was to before.
func (b *bell) set(wait time.Duration) {
	_ = b.raw.Control(func(fd uintptr) { // it fails only after close
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// close waits for any call of ring, so it is not for a turn.
func (b *bell) close() {
	if b != nil {
		_ = b.file.Close() // nothing was written
	}
}
