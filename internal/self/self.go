// Package self deals with the kernel about the calling process.
package self

import (
	"time"

	"golang.org/x/sys/unix"
)

// CPU returns the processor time that this process has used.
func CPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ExpectDescriptors makes room for count descriptors, given any that is open. The
// kernel doubles their table with a wait of many milliseconds, which had better be
// now than among a batch's handshakes.
func ExpectDescriptors(open uintptr, count int) {
	if high, err := unix.FcntlInt(open, unix.F_DUPFD_CLOEXEC, count-1); err == nil {
		_ = unix.Close(high) // nothing was written
	}
}
