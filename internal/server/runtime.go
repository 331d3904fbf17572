package server

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/pprof"
	"syscall"

	"referendum/internal/officials/setup"
	"referendum/protocol"
)

// fitProcessors suits the Go scheduler to an office's roll. Each processor more
// than a replica needs is a thread that is woken to look for work and finds none.
func fitProcessors(voters int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
		runtime.GOMAXPROCS(min(1+voters/protocol.LargeOffice, runtime.GOMAXPROCS(0)))
	}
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
	voters := 0
	if dir.Roll != nil {
		voters = dir.Roll.Len()
	}
	fitProcessors(voters)
	gatherPages()
	newPacer(os.Getenv("GOGC") != "").pace()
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
