package crowd

import (
	"runtime"

	"referendum/internal/rehearsal/plan"
	"referendum/internal/rehearsal/proc"
)

// This file fits the Go runtime to a process that is nothing but voters.

const (
	// keepStacks stops collections from shrinking the stacks of waiting voters,
	// who would all grow them again when their batch starts.
	keepStacks = "GODEBUG=gcshrinkstackoff=1"

	// A ballast is never touched, and so takes no memory. It makes collections
	// rare while the heap is small, and unlike a higher GOGC it does not multiply
	// the heap of a process whose voters are all waiting. It is about what the
	// voters of the busiest second allocate.
	ballastPerVoter           = 256 << 10
	leastBallast, mostBallast = 192 << 20, 512 << 20

	// manyDescriptors takes the kernel's table to 32,768 places.
	manyDescriptors = 1 << 14
)

// tune prepares this process for its voters, and returns what ends that.
func tune(parties []plan.Party) (end func()) {
	proc.ExpectDescriptors(manyDescriptors)
	ballast := make([]byte, min(max(busiestSecond(parties)*ballastPerVoter, leastBallast), mostBallast))
	// The heap grows into the lowest addresses that are free, so into these.
	proc.PreferHugePages(make([]byte, 2*len(ballast)))
	runtime.GC()
	done := make(chan struct{})
	go govern(done)
	return func() {
		close(done)
		runtime.KeepAlive(ballast)
	}
}

func busiestSecond(parties []plan.Party) (most int) {
	arrivals := map[int]int{}
	for _, party := range parties {
		for _, arrival := range party.Arrivals {
			arrivals[int(arrival.At)]++
			most = max(most, arrivals[int(arrival.At)])
		}
	}
	return most
}
