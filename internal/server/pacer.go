package server

import (
	"runtime"
	"runtime/debug"
	"time"

	"referendum/internal/base/self"
)

const (
	// A replica that collects more often than every busyCycle spends memory to
	// save time, until collections are rarer than calmCycle. Most are never that
	// busy, and many may share a machine. Growth is in percent of the live heap.
	busyCycle, busyGrowth = 3 * time.Second, 400
	calmCycle, calmGrowth = 20 * time.Second, 100

	// The heap grows by at most maxGarbage bytes between collections, unless
	// that is less than leastGrowth percent of it. A fixed memory limit would
	// not do, since an office's ballots may outgrow any.
	maxGarbage  = 192 << 20
	leastGrowth = 25
)

// A pacer fits the heap to how busy the replica is.
type pacer struct {
	fixed         bool // the operator has set the collector's percentage
	most, current int
	cycle         time.Duration // between collections, lately
	last          time.Time
}

func newPacer(fixed bool) *pacer {
	return &pacer{fixed: fixed, most: calmGrowth, cycle: calmCycle, last: time.Now()}
}

// growth takes the time since the last collection and the bytes that this one
// kept, and returns by how many percent the heap may grow before the next.
func (p *pacer) growth(cycle time.Duration, live uint64) int {
	switch p.cycle = (p.cycle + min(cycle, 2*calmCycle)) / 2; {
	case p.cycle < busyCycle/2:
		p.most = min(2*p.most, busyGrowth)
	case p.cycle > calmCycle:
		p.most = max(p.most/2, calmGrowth)
	}
	// A change stops the world, so it goes in steps.
	steps := 100 * maxGarbage / leastGrowth / (1<<20 + live)
	return min(max(int(steps), 1)*leastGrowth, p.most)
}

// pace runs again after each collection, for the life of the process.
func (p *pacer) pace() {
	now, live := time.Now(), self.Metric("/gc/heap/live:bytes")+self.Metric("/gc/scan/stack:bytes")
	if percent := p.growth(now.Sub(p.last), live); percent != p.current && !p.fixed {
		p.current = percent
		debug.SetGCPercent(percent)
	}
	p.last = now
	runtime.AddCleanup(new([64]byte), (*pacer).pace, p)
}
