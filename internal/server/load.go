package server

import (
	"runtime"

	"referendum/internal/base/self"
)

// maxBacklog is how many goroutines, for each processor, may have work and not
// be doing it before the replica starts no more handshakes. Each stands for some
// 200 µs.
const maxBacklog = 48

// behind reports whether work in progress needs the processors. Newcomers then
// wait in the lobby, where they cost nothing, and not ahead of Raft and of the
// voters who hold tokens.
func (t *turns) behind() bool { return t.backlog() > maxBacklog*runtime.GOMAXPROCS(0) }

// backlog counts those who wait for a turn too. They are not runnable, so with
// several processors a replica can be far behind and still look idle.
func (t *turns) backlog() int {
	return self.Runnable() + int(t.waiting.Load()) + t.speakers.len()
}
