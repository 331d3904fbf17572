package server

import (
	"runtime"
	"time"
)

func (t *turns) Work(work, done func()) {
	t.working.Go(func() {
		work()
		t.take(func(node) { done() })
	})
}

// A job is a call of Compute.
type job struct {
	work, done func()
	asked      time.Duration
}

func (t *turns) Compute(work, done func()) { t.jobs = append(t.jobs, job{work, done, t.began}) }

// startJobs ends a turn, by running at most one job for each processor. Go would
// share the processors among any number. Every message and timer would then wait
// behind them all, and voters would take a busy replica for a dead one.
func (t *turns) startJobs() {
	for len(t.jobs) > 0 && t.node != nil && t.computing < runtime.GOMAXPROCS(0) {
		next := t.jobs[0]
		t.jobs[0], t.jobs = job{}, t.jobs[1:]
		t.computing++
		t.jobWaits.observe(t.began - next.asked)
		t.Work(func() {
			// Go runs the newest goroutine first. The turn's writes to the disk and to peers
			// must start before the job, or a replica with one processor does them after it.
			runtime.Gosched()
			next.work()
		}, func() {
			t.computing--
			next.done()
		})
	}
	t.queued.Store(int32(len(t.jobs)))
}
