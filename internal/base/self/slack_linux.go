package self

import (
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetTimerSlack lets the kernel end each sleep of this process's threads up to so late.
// A program that is linked with the C library needs CAP_SYS_NICE for that, and otherwise nothing changes.
func SetTimerSlack(slack time.Duration) {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0); errno == 0 {
		return
	}
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", strconv.AppendInt(nil, int64(slack), 10), 0) // a failure costs only processor time
	}
}

// SetOwnTimerSlack is [SetTimerSlack] for the calling thread alone. It takes under a microsecond.
func SetOwnTimerSlack(slack time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0) // it cannot fail
}
