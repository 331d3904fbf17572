package guestbook

import (
	"math/bits"
	"slices"
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
)

// A Courier takes a door's joins to all the office's books, and finds out when a majority of them has each on its disk.
// It is all that an added door has in place of a [Book].
type Courier struct {
	Host     host.Host
	Outbox   *door.Outbox
	Replicas int
	Clock    func() time.Time

	own     int       // a bit for the replica whose book this door writes to itself, or zero at an added door
	errands []*errand // oldest first. Some are done
	byTag   map[tag][]*errand
	isDue   bool // a round is
}

// An errand is a join that a majority of the books may still lack.
type errand struct {
	record
	keptBy int // a bit for each replica that has it
	rounds int
	kept   func() // nil once it is done
}

// A tag names a join in an acknowledgement. It is the beginning of its signature, so nobody can choose another voter's.
type tag [8]byte

func tagOf(r record) tag { return tag(r.Request.Signature[:]) }

// Enter implements door.Book.
func (c *Courier) Enter(w ballotbox.Waiter, kept func()) {
	e := &errand{record: record{w, c.Clock()}, kept: kept}
	if c.byTag == nil {
		c.byTag = map[tag][]*errand{}
	}
	c.errands, c.byTag[tagOf(e.record)] = append(c.errands, e), append(c.byTag[tagOf(e.record)], e)
	c.send(e)
	c.plan()
}

// Note takes a replica's word that it has some joins, which is the body of a note of the kind [door.Kept].
func (c *Courier) Note(from int, body []byte) {
	for ; len(body) >= len(tag{}) && from < c.Replicas; body = body[len(tag{}):] {
		c.acknowledge(from, tag(body))
	}
}

func (c *Courier) acknowledge(from int, t tag) {
	for _, e := range slices.Clone(c.byTag[t]) {
		if e.keptBy |= 1 << from; bits.OnesCount(uint(e.keptBy)) > c.Replicas/2 {
			e.kept()
			c.end(e)
		}
	}
}

func (c *Courier) end(e *errand) {
	t := tagOf(e.record)
	if c.byTag[t] = slices.DeleteFunc(c.byTag[t], func(other *errand) bool { return other == e }); len(c.byTag[t]) == 0 {
		delete(c.byTag, t)
	}
	e.kept = nil
}

// Repeat sends each join again to the books that have not acknowledged it, unless a majority has.
func (c *Courier) Repeat() {
	for _, e := range c.errands {
		c.send(e)
	}
}

func (c *Courier) plan() {
	if !c.isDue && len(c.errands) > 0 {
		c.isDue = true
		c.Host.After(lookEvery, c.round)
	}
}

// round repeats the joins that were waiting at the last round already. A replica does so once, since its
// book goes on handing them in. An added door has the only copy, and so never gives up.
func (c *Courier) round() {
	c.errands = slices.DeleteFunc(c.errands, func(e *errand) bool {
		if e.rounds++; e.rounds > 2 && c.own != 0 {
			c.end(e)
		} else if e.rounds > 1 {
			c.send(e)
		}
		return e.kept == nil
	})
	c.isDue = false
	c.plan()
}

func (c *Courier) send(e *errand) {
	if e.kept == nil {
		return
	}
	piece := appendRecord(nil, e.record)
	for to := range c.Replicas {
		if (e.keptBy|c.own)&(1<<to) == 0 {
			c.Outbox.Extend(to, door.Entered, piece, mostAtOnce)
		}
	}
}
