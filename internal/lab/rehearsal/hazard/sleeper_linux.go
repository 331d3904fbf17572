package hazard

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A kernelSleeper waits for the kernel's timer, which is good to some tens of
// microseconds. Go's timers would make a round trip of 4 ms take 5 or 6.
type kernelSleeper struct {
	file *os.File
	raw  syscall.RawConn
}

func newSleeper() sleeper {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return plainSleeper{}
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, _ := file.SyscallConn() // it fails only for a nil file
	return kernelSleeper{file, raw}
}

// sleep never reads the timer: setting it again clears it. It calls the kernel
// without telling Go's scheduler, which would wake its monitor thread for each packet.
func (s kernelSleeper) sleep(d time.Duration) {
	due := time.Now().Add(d)
	_ = s.raw.Read(func(fd uintptr) bool { // it fails only after close
		left := time.Until(due)
		if left > 0 {
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}
			_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		}
		return left <= 0
	})
}

func (s kernelSleeper) close() { _ = s.file.Close() } // nothing was written
