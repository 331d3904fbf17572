package world

import (
	"bytes"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

const (
	lineStep = 10 * time.Millisecond
	// packetBytes is what the headers add to each message.
	packetBytes = 80
	// longBytes is the size from which a link between offices follows a message on its way.
	longBytes = 512
)

// A Line is a bottleneck that its connections share evenly. They behave as those of a server do: each keeps its
// messages in order, and one between offices leaves out a copy of a long message, and tells both ends if that is slow.
type Line struct {
	// Sent counts the bytes that have been put on it.
	Sent int

	world       *World
	rate        int
	carries     func(from, to federation.ReplicaID) bool
	connections []*connection // those that have something to send
}

type connection struct {
	from   *process
	to     *Machine
	bulk   bool
	queue  []Event
	passed int           // bytes of the first message
	signAt time.Duration // when that is next reported as slow
}

// Limit has some messages share a line of so many bytes a second.
func (w *World) Limit(rate int, carries func(from, to federation.ReplicaID) bool) *Line {
	line := &Line{world: w, rate: rate, carries: carries}
	w.lines = append(w.lines, line)
	return line
}

func (l *Line) send(from *process, to *Machine, kind host.Kind, body []byte) {
	if len(l.connections) == 0 {
		l.world.After(lineStep, l.step)
	}
	bulk := kind == host.KindLog || kind == host.KindCopy
	i := slices.IndexFunc(l.connections, func(c *connection) bool { return c.from == from && c.to == to && c.bulk == bulk })
	if i < 0 {
		i = len(l.connections)
		l.connections = append(l.connections, &connection{from: from, to: to, bulk: bulk, signAt: l.world.now + timing.SlowMessage})
	}
	c := l.connections[i]
	if c.follows(body) && slices.ContainsFunc(c.queue, func(e Event) bool { return e.Message == kind && bytes.Equal(e.Body, body) }) {
		return
	}
	c.queue, l.Sent = append(c.queue, Event{Message: kind, Body: body}), l.Sent+len(body)+packetBytes
}

func (c *connection) follows(body []byte) bool {
	return len(body) >= longBytes && c.from.machine.ID.Office != c.to.ID.Office
}

func (l *Line) step() {
	for room := l.rate / int(time.Second/lineStep); room > 0 && len(l.connections) > 0; {
		c := l.connections[0]
		room -= c.pass(room)
		if l.connections = l.connections[1:]; len(c.queue) > 0 && c.from.alive() {
			l.connections = append(l.connections, c)
		}
	}
	for _, c := range l.connections {
		c.report()
	}
	if len(l.connections) > 0 {
		l.world.After(lineStep, l.step)
	}
}

// pass lets some bytes of the first message through, and returns how many.
func (c *connection) pass(room int) int {
	w, m := c.to.world, c.queue[0]
	left := len(m.Body) + packetBytes - c.passed
	if left > room {
		c.passed += room
		return room
	}
	c.queue, c.passed, c.signAt = c.queue[1:], 0, w.now+timing.SlowMessage
	w.After(w.Weather.Message.Min, func() { c.from.arrive(c.to, m.Message, m.Body) })
	return left
}

func (c *connection) report() {
	w := c.to.world
	if w.now < c.signAt || !c.follows(c.queue[0].Body) {
		return
	}
	c.signAt = w.now + timing.SlowMessage
	w.After(w.Weather.Message.Min, func() {
		c.from.arrive(c.to, host.KindSlow, nil)
		c.from.turn(func() { c.from.program.Peer(c.to.ID, host.KindSlow, nil) })
	})
}
