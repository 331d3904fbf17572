package server

import (
	"runtime"

	"referendum/internal/base/self"
)

// maxBacklog is how many jobs, for each processor, may wait for one or for a
// turn before the replica starts no more handshakes. Each stands for some 200 µs.
const maxBacklog = 8

// behind reports whether work in progress needs the processors. Jobs that wait for
// a turn are not runnable, so they are counted apart. So are those of runs, which
// take milliseconds each. All take longer on cores that other programs share.
func (t *turns) behind() bool { return t.behindWith(t.queued.Load()) }

func (t *turns) behindWith(queued int32) bool {
	processors := runtime.GOMAXPROCS(0)
	backlog, limit := self.Runnable()+int(t.waiting.Load()+maxBacklog*queued), maxBacklog*processors
	if backlog*mostSlowdown <= limit {
		return false // whatever the kernel would say, so a quiet replica never asks it
	}
	return backlog*t.slowdown.factor(t.Now(), processors) > limit
}
