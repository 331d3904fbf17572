package server

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"referendum/internal/base/self"
	"referendum/internal/officials/setup"
)

const (
	// loadWindow is the least time over which a replica's load is judged.
	loadWindow = 250 * time.Millisecond
	// headroom is how many processors a replica takes for each that it keeps busy.
	headroom = 3
	// A replica is calm while it would take fewer than leastBusy by that rule, and then makes do with one.
	leastBusy = 3
	// largeData is the size of the files that take one processor about half a second at a start.
	largeData = 1 << 30
)

// processors suits the Go scheduler to the load. Each processor more than a replica
// needs is a thread that is woken to look for work and finds none. So a replica
// starts with one, takes more as it gets busy, and keeps them. The zero value does nothing.
type processors struct {
	taken, most int
	since, cpu  time.Duration // the window's start, and the CPU time used before it
	spare       bool          // it has a second, which takes no jobs
	heap        *heapRoom
	monitor     *monitor
}

// newProcessors leaves the scheduler alone if the operator has set GOMAXPROCS, which gives a
// replica its cores from the start, or caps them. It is unset by default, since idle processors
// cost CPU. Set it to cap a replica that shares its machine. See journal/transport.md.
//
// A replica with large files has its cores from the start too, since no turn comes until it has read them.
func newProcessors(dir string) processors {
	go self.GatherProgram()
	if os.Getenv("GOMAXPROCS") != "" || dataSize(dir) >= largeData {
		return processors{heap: newHeapRoom()}
	}
	return processors{taken: 1, most: runtime.GOMAXPROCS(1), heap: newHeapRoom(), monitor: new(monitor)}
}

// dataSize returns how many bytes the files of the replica in a directory have.
func dataSize(dir string) (size int64) {
	files, _ := os.ReadDir((&setup.Directory{Path: dir}).DataDir()) // opening the replica reports any failure
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}

// start opens a window, so that the work of starting up is not counted.
func (p *processors) start(now time.Duration) { p.since, p.cpu = now, self.CPU() }

// fit is called in every turn, since a timer would wake an idle replica.
func (p *processors) fit(now time.Duration) {
	if p.heap != nil {
		p.heap.fit(now)
	}
	if p.most > 0 && now-p.since >= loadWindow {
		p.endWindow(now)
	}
	p.monitor.exemptThread()
}

func (p *processors) endWindow(now time.Duration) {
	before := *p
	p.start(now)
	window := now - before.since
	needed := 1 + int(headroom*(p.cpu-before.cpu)/window)
	if needed >= leastBusy && min(needed, p.most) > p.taken {
		p.taken, p.spare = min(needed, p.most), false
		runtime.GOMAXPROCS(p.taken)
	}
	p.monitor.fit(needed < leastBusy, window)
}

// forJobs returns how many jobs may run at once.
func (p *processors) forJobs() int {
	if p.spare {
		return 1
	}
	return runtime.GOMAXPROCS(0)
}

// keepSpare gives a replica a second processor while long jobs have its only one. Go would
// leave each message unread for 10 ms or more behind them, and an entry waits for several in a row.
func (p *processors) keepSpare(wanted bool) {
	if p.taken != 1 || p.most == 1 || wanted == p.spare {
		return
	}
	if p.spare = wanted; wanted {
		runtime.GOMAXPROCS(2)
	} else {
		runtime.GOMAXPROCS(1)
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
