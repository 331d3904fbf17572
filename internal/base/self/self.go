// Package self deals with the kernel and the Go runtime about the calling process.
package self

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// CPU returns the processor time that this process has used.
func CPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Runnable returns how many goroutines wait for a processor.
func Runnable() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// Heap returns the bytes that have been allocated so far, and those that the last collection had to keep.
func Heap() (allocated, live uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Uint64() + samples[2].Value.Uint64()
}

// usualFiles is how many descriptors a busy process of voters holds.
const usualFiles = 16 << 10

// ExpectDescriptors makes room for usualFiles descriptors, given any that is open. The
// kernel doubles their table with a wait of many milliseconds, which had better be
// now than among a batch's handshakes.
func ExpectDescriptors(open uintptr) {
	if high, err := unix.FcntlInt(open, unix.F_DUPFD_CLOEXEC, usualFiles-1); err == nil {
		_ = unix.Close(high) // nothing was written
	}
}
