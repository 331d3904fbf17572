package holder

import "referendum/internal/node/host"

// maxChecks is how many jobs of all its audits a replica has begun at once. Each takes some 20 to 80 ms
// of a processor, and the replica's own voters never wait behind more than these.
const maxChecks = 8

// checks is the queue of those jobs.
type checks struct {
	host    host.Host
	running int
	waiting []task
}

func (c *checks) add(work, done func()) {
	c.waiting = append(c.waiting, task{work: work, done: done})
	c.start()
}

func (c *checks) start() {
	for c.running < maxChecks && len(c.waiting) > 0 {
		next := c.waiting[0]
		c.waiting[0], c.waiting = task{}, c.waiting[1:]
		c.running++
		c.host.Compute(next.work, func() {
			c.running--
			c.start()
			next.done()
		})
	}
}
