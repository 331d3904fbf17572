package server

import "sync"

// maxIdle is about as many handshakes as a batch has under way at its relay.
const maxIdle = 32

// A crew runs each job on a goroutine of its own, but on one that has done a job
// before if it can. A new one must first grow its stack, by copying it.
type crew struct {
	mu      sync.Mutex
	idle    []chan func() // the last to finish is on top, since its stack may still be in the caches
	stopped bool
}

func (c *crew) do(job func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.idle) - 1; n >= 0 {
		c.idle[n] <- job
		c.idle = c.idle[:n]
	} else {
		go c.work(job)
	}
}

func (c *crew) work(job func()) {
	for jobs := make(chan func(), 1); job != nil; job = <-jobs {
		job()
		if !c.rest(jobs) {
			return
		}
	}
}

// rest reports whether the caller is to wait for another job.
func (c *crew) rest(jobs chan func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped || len(c.idle) == maxIdle {
		return false
	}
	c.idle = append(c.idle, jobs)
	return true
}

// stop ends each goroutine once it has no job.
func (c *crew) stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, jobs := range c.idle {
		close(jobs)
	}
	c.idle, c.stopped = nil, true
}
