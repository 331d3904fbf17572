package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"referendum/internal/base/self"
)

const (
	// collectEvery is how seldom a busy server would like to collect its garbage.
	collectEvery = 2 * time.Second
	// roomPerProcessor is the most garbage that it lets pile up for that.
	roomPerProcessor = 128 << 20
	// A server with little to do collects only every calmlyEvery, if that takes no more than calmRoom.
	calmlyEvery = 10 * time.Second
	calmRoom    = 24 << 20
	// usualPercent is Go's own setting.
	usualPercent = 100
	// Garbage takes a heap no further than fullHeap, unless that leaves less than leastRoom. What a city keeps
	// of its ballots has few pointers, so a collection costs it little. See journal/ten-million.md.
	fullHeap, leastRoom = 1280 << 20, 256 << 20
)

// heapRoom suits the collector to the load. A handshake leaves some 50 KB of garbage and
// a server keeps little, so by Go's rule a busy one would collect many times a second.
// A quiet one keeps to that rule, and stays small.
type heapRoom struct {
	since     time.Duration
	allocated uint64 // by then
	percent   int
}

// newHeapRoom returns nil if the operator has set GOGC, which ties memory to the live heap. It is
// unset by default, since a low one costs a busy replica CPU and a high one costs every quiet
// replica memory. Set it where memory is shorter than CPU. See journal/voter-cost.md.
func newHeapRoom() *heapRoom {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	return &heapRoom{percent: usualPercent}
}

func (h *heapRoom) fit(now time.Duration) {
	if now-h.since < time.Second {
		return
	}
	allocated, live := self.Heap()
	if h.since != 0 { // or it would count the work of starting up
		rate := float64(allocated-h.allocated) / (now - h.since).Seconds()
		wanted := max(rate*collectEvery.Seconds(), min(rate*calmlyEvery.Seconds(), calmRoom))
		h.set(percentFor(min(wanted, float64(runtime.GOMAXPROCS(0))*roomPerProcessor), live))
	}
	h.since, h.allocated = now, allocated
}

// percentFor returns the setting that leaves some room above the live heap. Go counts a small heap as 4 MB.
func percentFor(room float64, live uint64) int {
	heap := float64(max(live, 4<<20))
	most := max(fullHeap-heap, leastRoom)
	return max(1, int(100*min(max(room, heap), most)/heap))
}

// set ignores small changes, since each stops the world.
func (h *heapRoom) set(percent int) {
	if 4*percent > 5*h.percent || 5*percent < 4*h.percent || percent == usualPercent && h.percent != usualPercent {
		h.percent = percent
		debug.SetGCPercent(percent)
	}
}
