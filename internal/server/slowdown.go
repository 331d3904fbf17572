package server

import (
	"sync"
	"time"

	"referendum/internal/base/self"
)

const (
	// slowdownWindow is the least time between two readings of the kernel's accounts.
	slowdownWindow = 500 * time.Millisecond
	// mostSlowdown leaves room for two jobs on each processor. So a replica that has
	// caught up takes a newcomer, however busy its machine is.
	mostSlowdown = maxBacklog / 2
)

// accounts is how long the threads of a process have run, and how long they have waited for the kernel to let them.
type accounts struct{ ran, waited time.Duration }

func ownAccounts() accounts { return accounts{self.CPU(), self.Waited()} }

// A slowdown tells how many times as long work takes because other programs want the same
// cores. Go cannot see that: a goroutine counts as running while its thread waits.
type slowdown struct {
	read func() accounts

	mu     sync.Mutex
	readAt time.Duration
	last   accounts
	times  int
}

// factor returns a number from 1 to mostSlowdown.
func (s *slowdown) factor(now time.Duration, processors int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if window := now - s.readAt; window >= slowdownWindow {
		current := s.read()
		ran, waited := current.ran-s.last.ran, current.waited-s.last.waited
		// Threads also wait for each other. A replica that gets all of its processors has lost nothing by that.
		wanted := min(ran+waited, window*time.Duration(processors))
		s.readAt, s.last, s.times = now, current, int(wanted/max(ran, 1))
	}
	return min(max(s.times, 1), mostSlowdown)
}
