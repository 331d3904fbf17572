package server

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"runtime/pprof"
	"syscall"

	"referendum/internal/setup"
	"referendum/protocol"
)

const (
	// busyOffice is the electorate from which a replica spends memory to save on
	// collections. Most offices are smaller, and many may share a machine.
	busyOffice = 20_000
	// The heap grows by at most maxGarbage bytes between collections, unless
	// that is less than leastGrowth percent of it.
	maxGarbage  = 192 << 20
	leastGrowth = 25
)

// fitProcessors suits the Go scheduler to an office's roll. Each processor more
// than a replica needs is a thread that is woken to look for work and finds none.
func fitProcessors(voters int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
		runtime.GOMAXPROCS(min(1+voters/protocol.LargeOffice, runtime.GOMAXPROCS(0)))
	}
}

// A pacer keeps the collector's percentage as high as maxGarbage allows. A fixed
// memory limit would not do, since an office's ballots may outgrow any.
type pacer struct{ most, current int }

// pace runs again after each collection, for the life of the process.
func (p *pacer) pace() {
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	runtimemetrics.Read(live)
	// A change stops the world, so it goes in steps.
	steps := 100 * maxGarbage / leastGrowth / (1<<20 + live[0].Value.Uint64() + live[1].Value.Uint64())
	if percent := min(max(int(steps), 1)*leastGrowth, p.most); percent != p.current {
		p.current = percent
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new([64]byte), (*pacer).pace, p)
}

// openDirectory opens a replica's directory, and fits the Go runtime to it,
// except where the operator has set GOMAXPROCS or GOGC.
func openDirectory(options Options) (*setup.Directory, error) {
	if options.SharedProcess {
		return setup.Open(options.Dir)
	}
	fitProcessors(0) // before the first collection starts a worker for every core
	dir, err := setup.Open(options.Dir)
	if err != nil {
		return nil, err
	}
	voters, percent := 0, 100
	if dir.Roll != nil {
		voters = dir.Roll.Len()
	}
	if voters >= busyOffice {
		percent = 200
	}
	fitProcessors(voters)
	if os.Getenv("GOGC") == "" {
		(&pacer{most: percent}).pace()
	}
	return dir, nil
}

// openFileLimit returns the most files that this process may open.
func openFileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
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
