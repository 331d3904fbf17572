// Package crew runs short tasks on goroutines that it keeps. A new goroutine starts with a
// small stack, and to grow it costs as much as to encrypt and send a small message.
package crew

import "sync"

// mostIdle is how many goroutines wait for a task.
const mostIdle = 32

// A Crew is safe for concurrent use. The zero value is ready, and must be dismissed.
type Crew struct {
	mu        sync.Mutex
	idle      []chan func() // the last has worked most recently, so its stack is still large and cached
	dismissed bool
}

// Go is a go statement: it never waits, and no task waits for another.
func (c *Crew) Go(task func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(c.idle) - 1; last >= 0 {
		c.idle[last] <- task
		c.idle = c.idle[:last]
	} else {
		go c.work(task)
	}
}

func (c *Crew) work(task func()) {
	next := make(chan func(), 1)
	for ; task != nil; task = <-next {
		task()
		c.rest(next)
	}
}

func (c *Crew) rest(next chan func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dismissed || len(c.idle) == mostIdle {
		close(next)
	} else {
		c.idle = append(c.idle, next)
	}
}

// Dismiss ends each goroutine once it is idle. Later tasks still run.
func (c *Crew) Dismiss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, next := range c.idle {
		close(next)
	}
	c.idle, c.dismissed = nil, true
}
