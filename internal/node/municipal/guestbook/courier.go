package guestbook

import (
	"slices"

	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// A Courier stands in for a [Book] at an added door, which has no disk and no log. It cannot know which
// joins the log lacks, so it sends them all to every replica. It first waits for as long as it takes
// to notice that the office has failed. By then the log has nearly all, and those cost a replica only a look-up.
type Courier struct {
	Host     host.Host
	Outbox   *door.Outbox
	Replicas int

	newer, older []ballotbox.Waiter // those that came since the last round, and before it
	hasLeader    bool
	isDue        bool // a round is
}

// Enter implements door.Book.
func (c *Courier) Enter(w ballotbox.Waiter, kept func()) {
	c.newer = append(c.newer, w)
	c.plan()
	kept()
}

// Follow names a new leader, which gets all joins at once, or none.
func (c *Courier) Follow(leader int) {
	if c.hasLeader = leader != replica.NoLeader; c.hasLeader {
		c.older, c.newer = nil, append(c.older, c.newer...)
		c.send(c.newer)
		c.plan()
	}
}

func (c *Courier) plan() {
	if !c.isDue && len(c.newer)+len(c.older) > 0 {
		c.isDue = true
		c.Host.After(timing.Unheard, c.round)
	}
}

func (c *Courier) round() {
	if c.isDue = false; c.hasLeader {
		c.send(c.older)
		c.older, c.newer = c.newer, nil
		c.plan()
	}
}

func (c *Courier) send(joins []ballotbox.Waiter) {
	for some := range slices.Chunk(joins, mostAtOnce) {
		note := door.Note{Kind: door.Unlogged, Body: ballotbox.WaitersEntry(some)}
		for to := range c.Replicas {
			c.Outbox.Add(to, note)
		}
	}
}
