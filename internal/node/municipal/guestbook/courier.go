package guestbook

import (
	"math/bits"
	"slices"
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// promptly is how long a courier waits for the few books that it has asked to answer, before it asks all.
const promptly = timing.Slack / 2

// A Courier takes a door's joins to all the office's books, and finds out when a majority of them has each on its disk.
// It is all that an added door has in place of a [Book].
//
// Every book gets every join at the same moment. But only as many are asked to answer as a majority needs, while those are prompt.
type Courier struct {
	Host     host.Host
	Outbox   *door.Outbox
	Replicas int
	Clock    func() time.Time

	own     int       // a bit for the replica whose book this door writes to itself, or zero at an added door
	errands []*errand // oldest first. Some are done
	byTag   map[tag][]*errand
	isDue   bool // a round is
	spared  int  // a bit for each book that is not asked to answer, since the others were last a majority, and prompt

	stopWait func() // for those others; nil if there is none
}

// An errand is a join that a majority of the books may still lack.
type errand struct {
	record
	sentAt time.Duration
	keptBy int // a bit for each replica that has it
	rounds int
	kept   func() // nil once it is done
}

func (e *errand) isDone() bool { return e.kept == nil }

// A tag names a join in an acknowledgement. It is the beginning of its signature, so nobody can choose another voter's.
type tag [8]byte

func tagOf(r record) tag { return tag(r.Request.Signature[:]) }

// Enter implements door.Book.
func (c *Courier) Enter(w ballotbox.Waiter, kept func()) (wait time.Duration) {
	e := &errand{record: record{w, c.Clock()}, kept: kept}
	c.expect(e)
	c.setOut(e)
	return 0
}

// Hurry implements door.Book. A courier holds nothing back.
func (c *Courier) Hurry() {}

// expect has the acknowledgements of a join count from now on.
func (c *Courier) expect(e *errand) {
	if c.byTag == nil {
		c.byTag = map[tag][]*errand{}
	}
	c.byTag[tagOf(e.record)] = append(c.byTag[tagOf(e.record)], e)
}

// setOut sends some joins together.
func (c *Courier) setOut(some ...*errand) {
	for _, e := range some {
		e.sentAt = c.Host.Now()
	}
	c.errands = append(c.errands, some...)
	c.send(some, c.spared)
	if c.spared != 0 && c.stopWait == nil {
		c.stopWait = c.Host.After(promptly, c.askAllIfLate)
	}
	c.plan()
}

// oldest returns the first errand that is under way, or nil.
func (c *Courier) oldest() *errand {
	for ; len(c.errands) > 0; c.errands = c.errands[1:] {
		if !c.errands[0].isDone() {
			return c.errands[0]
		}
	}
	return nil
}

// askAllIfLate asks the spared books too, if the oldest join has waited too long for the others.
func (c *Courier) askAllIfLate() {
	c.stopWait = nil
	oldest := c.oldest()
	if oldest == nil {
		return
	}
	if left := oldest.sentAt + promptly - c.Host.Now(); left > 0 {
		c.stopWait = c.Host.After(left, c.askAllIfLate)
		return
	}
	c.spared = 0
	c.Repeat()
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
			if c.Host.Now()-e.sentAt < promptly {
				c.spared = (1<<c.Replicas - 1) &^ (e.keptBy | c.own)
			}
			e.kept()
			c.end(e)
		}
	}
	if c.oldest() == nil && c.stopWait != nil {
		c.stopWait()
		c.stopWait = nil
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
func (c *Courier) Repeat() { c.send(c.errands, 0) }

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
			c.send([]*errand{e}, 0)
		}
		return e.isDone()
	})
	c.isDue = false
	c.plan()
}

// send gives some joins to each book that has not acknowledged them, and asks all but the spared to answer.
func (c *Courier) send(some []*errand, spared int) {
	for to := range c.Replicas {
		var lacking []record
		for _, e := range some {
			if !e.isDone() && (e.keptBy|c.own)&(1<<to) == 0 {
				lacking = append(lacking, e.record)
			}
		}
		if spared&(1<<to) != 0 {
			send(c.Outbox, lacking, to)
			continue
		}
		for _, r := range lacking {
			c.Outbox.Extend(to, door.Entered, appendRecord(nil, r), mostAtOnce)
		}
	}
}
