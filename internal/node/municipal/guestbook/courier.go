package guestbook

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// A Courier stands in for a [Book] at an added door, which has no disk and no log. It cannot know which
// joins the log lacks, so it sends them all to every replica. Unless their close is near, it first waits for as long as it
// takes to notice that the office has failed. By then the log has nearly all, and those cost a replica only a look-up.
type Courier struct {
	Host     host.Host
	Outbox   *door.Outbox
	Replicas int
	Clock    func() time.Time
	Closes   func(lane int) time.Time

	newer, older []record // those that came since the last round, and before it
	unsure       []record // those that were sent while the door had no leader, perhaps to nobody
	hasLeader    bool
	isDue        bool // a round is
}

// Enter implements door.Book.
func (c *Courier) Enter(w ballotbox.Waiter, kept func()) {
	r := record{w, c.Clock()}
	if c.newer = append(c.newer, r); nearsClose(w.Lanes, c.Closes, r.came) {
		c.send([]record{r})
	}
	c.plan()
	kept()
}

// Follow names a new leader, which gets all joins at once, or none.
func (c *Courier) Follow(leader int) {
	if c.hasLeader = leader != replica.NoLeader; c.hasLeader {
		c.unsure, c.older, c.newer = nil, nil, slices.Concat(c.unsure, c.older, c.newer)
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

// round runs without a leader too, since the replicas may have one that only this door cannot reach.
func (c *Courier) round() {
	if c.isDue = false; !c.hasLeader {
		c.unsure = append(c.unsure, c.older...)
	}
	c.send(c.older)
	c.older, c.newer = c.newer, nil
	var lanes federation.Lanes
	for _, r := range c.older {
		lanes |= r.Lanes
	}
	if nearsClose(lanes, c.Closes, c.Clock()) {
		c.send(c.older)
	}
	c.plan()
}

func (c *Courier) send(records []record) {
	all := make([]int, c.Replicas)
	for i := range all {
		all[i] = i
	}
	send(c.Outbox, records, all...)
}
