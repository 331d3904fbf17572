package server

import (
	"runtime"
	"time"
)

func (t *turns) Work(work, done func()) {
	var took time.Duration
	t.runAside(func() {
		began := t.Now()
		work()
		took = t.Now() - began
	}, func() {
		t.processors.monitor.noteWork(took)
		done()
	})
}

func (t *turns) runAside(work, done func()) {
	t.working.Add(1)
	t.crew.Go(func() {
		defer t.working.Done()
		wakeMonitor()
		work()
		t.take(func(node) { done() })
	})
}

// A job is a call of Compute or Check.
type job struct {
	work, done func()
	asked      time.Duration
}

// jobs are two queues, oldest first, which are served in turn.
type jobs struct {
	steps, checks []job
	checked       bool // the last one taken was a check
}

func (j *jobs) len() int { return len(j.steps) + len(j.checks) }

// areLong reports whether the jobs are a run's or a mix's. A few lodgements make a single check.
func (j *jobs) areLong() bool { return len(j.steps) > 0 || len(j.checks) > 1 }

// take must not be called without a job.
func (j *jobs) take() job {
	queue := &j.steps
	if j.checked = len(j.steps) == 0 || len(j.checks) > 0 && !j.checked; j.checked {
		queue = &j.checks
	}
	next := (*queue)[0]
	(*queue)[0], *queue = job{}, (*queue)[1:]
	return next
}

func (t *turns) Compute(work, done func()) {
	t.jobs.steps = append(t.jobs.steps, job{work, done, t.began})
}

func (t *turns) Check(work, done func()) {
	t.jobs.checks = append(t.jobs.checks, job{work, done, t.began})
}

// startJobs ends a turn, by running at most one job for each processor. Go would
// share the processors among any number. Every message and timer would then wait
// behind them all, and voters would take a busy replica for a dead one.
func (t *turns) startJobs() {
	t.processors.keepSpare(t.jobs.areLong() || t.processors.spare && t.computing+t.jobs.len() > 0)
	for t.jobs.len() > 0 && t.node != nil && t.computing < t.processors.forJobs() {
		next := t.jobs.take()
		t.computing++
		t.jobWaits.observe(t.began - next.asked)
		t.runAside(func() {
			// Go runs the newest goroutine first. The turn's writes to the disk and to peers
			// must start before the job, or a replica with one processor does them after it.
			runtime.Gosched()
			next.work()
		}, func() {
			t.computing--
			next.done()
		})
	}
	t.queued.Store(int32(t.jobs.len()))
}
