package server

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"referendum/internal/base/self"
)

const (
	// loadWindow is the least time over which a replica's load is judged.
	loadWindow = 250 * time.Millisecond
	// headroom is how many processors a replica takes for each that it keeps busy.
	headroom = 3
	// After each ordinary system call, Go's monitor thread wakes every 20 µs for as long as anything runs.
	// So a replica with one processor lets each sleep last up to calmSlack longer. With more it
	// keeps the kernel's usualSlack, since they sleep for microseconds as they take work from each other.
	calmSlack  = time.Millisecond
	usualSlack = 50 * time.Microsecond
)

// processors suits the Go scheduler to the load. Each processor more than a replica
// needs is a thread that is woken to look for work and finds none. So a replica
// starts with one, takes more as it gets busy, and keeps them. The zero value does nothing.
type processors struct {
	taken, most int
	since, cpu  time.Duration // the window's start, and the CPU time used before it
	spare       bool          // it has one more than it has taken
	heap        *heapRoom
}

// newProcessors leaves the scheduler alone if the operator has set GOMAXPROCS, which gives a
// replica its cores from the start, or caps them. It is unset by default, since idle processors
// cost CPU. Set it to cap a replica that shares its machine. See journal/transport.md.
func newProcessors() processors {
	if os.Getenv("GOMAXPROCS") != "" {
		return processors{heap: newHeapRoom()}
	}
	self.SetTimerSlack(calmSlack)
	return processors{taken: 1, most: runtime.GOMAXPROCS(1), heap: newHeapRoom()}
}

// start opens a window, so that the work of starting up is not counted.
func (p *processors) start(now time.Duration) { p.since, p.cpu = now, self.CPU() }

// fit is called in every turn, since a timer would wake an idle replica.
func (p *processors) fit(now time.Duration) {
	if p.heap != nil {
		p.heap.fit(now)
	}
	if p.taken == p.most || now-p.since < loadWindow {
		return
	}
	before := *p
	p.start(now)
	if needed := 1 + int(headroom*(p.cpu-before.cpu)/(now-before.since)); needed > p.taken {
		if p.taken == 1 {
			self.SetTimerSlack(usualSlack)
		}
		p.taken, p.spare = min(needed, p.most), false
		runtime.GOMAXPROCS(p.taken)
	}
}

// forJobs returns how many jobs may run at once.
func (p *processors) forJobs() int {
	if p.spare {
		return p.taken
	}
	return runtime.GOMAXPROCS(0)
}

// keepSpare gives a small replica one more processor while long jobs have its own. Go would leave
// each message unread for up to 10 ms behind them, and an entry waits for several in a row.
// A larger replica has headroom, and each change would stop all that it runs.
func (p *processors) keepSpare(wanted bool) {
	isSmall := p.taken < min(headroom, p.most)
	if !isSmall || wanted == p.spare {
		return
	}
	if p.spare = wanted; wanted {
		runtime.GOMAXPROCS(p.taken + 1)
	} else {
		runtime.GOMAXPROCS(p.taken)
	}
}

func startProfile(path string) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("starting the profile: %w", err)
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}
