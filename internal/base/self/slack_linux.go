package self

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// SetTimerSlack lets the kernel end each sleep of this process's threads up to so late.
// It needs CAP_SYS_NICE, and otherwise nothing changes. [syscall.AllThreadsSyscall] would
// need none, but stops the process for as long as any thread waits for the disk.
func SetTimerSlack(slack time.Duration) {
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", strconv.AppendInt(nil, int64(slack), 10), 0) // a failure costs only processor time
	}
}

// SetOwnTimerSlack is [SetTimerSlack] for the calling thread alone. It takes under a microsecond.
func SetOwnTimerSlack(slack time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0) // it cannot fail
}
