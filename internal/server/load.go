package server

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"time"
)

// maxBacklog is how many goroutines, for each processor, may have work and not
// be doing it before the replica stops taking connections. Each stands for some
// 200 µs.
const maxBacklog = 48

// catchUp returns once work in progress has had its turn. When newcomers come
// faster than the replica can serve them, they then wait in the kernel's queue,
// where they cost nothing, and not ahead of Raft and of the voters who hold tokens.
func (t *turns) catchUp() {
	for runtime.Gosched(); t.backlog() > maxBacklog*runtime.GOMAXPROCS(0); {
		time.Sleep(time.Millisecond)
	}
}

// backlog counts those who wait for a turn too. They are not runnable, so with
// several processors a replica can be far behind and still look idle.
func (t *turns) backlog() int {
	runnable := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(runnable)
	return int(runnable[0].Value.Uint64()) + int(t.waiting.Load())
}
