// Package cores lets the heavy packages of one "go test" take turns on a small
// machine. The town's rehearsal runs in real time and needs nearly two cores, so
// beside a simulation on the same two it would only measure the shortage.
package cores

import (
	"os"
	"path/filepath"
	"runtime"

	"github.com/gofrs/flock"

	"referendum/internal/base/must"
)

// plenty is how many cores leave room for every package at once.
const plenty = 8

// Take waits for this test binary's turn, and returns what ends it.
func Take() (release func()) {
	if runtime.NumCPU() >= plenty {
		return func() {}
	}
	// The go command builds each test binary in a directory of its own, under one
	// that belongs to this run alone. Locking that leaves no file behind.
	run := filepath.Dir(filepath.Dir(must.Get(os.Executable())))
	lock := flock.New(run, flock.SetFlag(os.O_RDONLY))
	must.Do(lock.Lock())
	return func() { must.Do(lock.Unlock()) }
}
