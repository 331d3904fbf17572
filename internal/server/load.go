package server

import (
	"runtime"
	runtimemetrics "runtime/metrics"
)

// A replica's backlog is the goroutines that have work and are not doing it, for
// each processor. Each stands for some 200 µs. Past busyBacklog the office
// starts no more runs; past swampedBacklog it also takes no more connections.
// Connections give way last, because a voter who hears nothing dials again.
const (
	busyBacklog    = 128
	swampedBacklog = 512
)

func (t *turns) backlog() int {
	runnable := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(runnable)
	return (int(runnable[0].Value.Uint64()) + int(t.waiting.Load())) / runtime.GOMAXPROCS(0)
}

// Busy implements host.Host.
func (t *turns) Busy() bool { return t.backlog() > busyBacklog }
