package crowd

import (
	"runtime"
	"syscall"

	"referendum/internal/base/bulk"
	"referendum/internal/base/self"
	"referendum/internal/lab/rehearsal/proc"
)

// This file fits the Go runtime and the curve's arithmetic to a process that is nothing but voters.

const (
	// keepStacks stops collections from shrinking the stacks of waiting voters,
	// who would all grow them again when their batch starts.
	keepStacks = "gcshrinkstackoff=1"
	// A ballast is never touched, and so takes no memory. It makes collections
	// rare while the heap is small, and unlike a higher GOGC it does not multiply
	// the heap of a process whose voters are all waiting.
	ballastSize = 192 << 20
	// hugeHeap is how much of the heap is to have huge pages.
	hugeHeap = 512 << 20
)

// tune prepares this process for its voters, and returns what ends that.
func tune() (end func()) {
	bulk.ExposeSecrets()
	self.ExpectDescriptors(uintptr(syscall.Stdin))
	ballast := make([]byte, ballastSize)
	// Once this is collected, the heap grows into its addresses, which are the
	// lowest that are free.
	proc.PreferHugePages(make([]byte, hugeHeap))
	runtime.GC()
	done := make(chan struct{})
	go govern(done)
	return func() {
		close(done)
		runtime.KeepAlive(ballast)
	}
}
