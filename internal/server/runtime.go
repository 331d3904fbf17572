package server

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"syscall"

	"referendum/internal/setup"
	"referendum/protocol"
)

// busyOffice is the electorate from which a replica spends memory to save on
// collections. Most offices are smaller, and many may share a machine.
const busyOffice = 20_000

// fitRuntime sizes the Go runtime to an office's roll, except where the operator
// has set GOMAXPROCS or GOGC. Each processor more than a replica needs is one
// more thread that is woken to look for work and finds none.
func fitRuntime(voters int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
		runtime.GOMAXPROCS(min(1+voters/protocol.LargeOffice, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" && voters >= busyOffice {
		debug.SetGCPercent(200)
	}
}

// openDirectory opens a replica's directory, and fits the runtime to it.
func openDirectory(options Options) (*setup.Directory, error) {
	if options.SharedProcess {
		return setup.Open(options.Dir)
	}
	fitRuntime(0) // before the first collection starts a worker for every core
	dir, err := setup.Open(options.Dir)
	if err == nil && dir.Roll != nil {
		fitRuntime(dir.Roll.Len())
	}
	return dir, err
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
