package server

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime returns the time since the machine started, with its suspends, or zero if the kernel does not say.
func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t)
	return time.Duration(t.Nano())
}
