package world

import (
	"bytes"
	"fmt"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
)

// Weather is how the network and the disks behave, apart from faults.
type Weather struct {
	Message Delay   // one way, between replicas; unequal delays reorder messages
	Work    Delay   // for a sync, or whatever else runs outside a turn
	Loss    float64 // the share of messages between replicas that is lost
	Repeat  float64 // the share that arrives twice
}

// A Delay lies between Min and Max, except for a share Rare that takes up to Worst.
type Delay struct {
	Min, Max time.Duration
	Rare     float64
	Worst    time.Duration
}

// Calm is the weather of a healthy federation.
var Calm = Weather{
	Message: Delay{Min: time.Millisecond, Max: time.Millisecond},
	Work:    Delay{Min: 200 * time.Microsecond, Max: 2 * time.Millisecond},
}

func (d Delay) draw(w *World) time.Duration {
	if w.Chance(d.Rare) {
		return w.Between(d.Min, d.Worst)
	}
	return w.Between(d.Min, d.Max)
}

type route struct{ from, to *Machine }

// Cut loses all that one machine sends to another, until mend is called.
func (w *World) Cut(from, to *Machine) (mend func()) {
	from.Note("cannot reach %v", to.ID)
	w.cuts[route{from, to}]++
	return func() {
		from.Note("can reach %v again", to.ID)
		w.cuts[route{from, to}]--
	}
}

// Refuse is [World.Cut] by a firewall that answers, so the sender hears of a broken link.
func (w *World) Refuse(from, to *Machine) (mend func()) {
	mendCut := w.Cut(from, to)
	w.refusals[route{from, to}]++
	return func() {
		mendCut()
		w.refusals[route{from, to}]--
	}
}

// Isolate cuts the machine off from all others and from voters, until mend is
// called.
func (m *Machine) Isolate() (mend func()) {
	m.Note("is isolated")
	m.isolated++
	return func() {
		m.Note("is no longer isolated")
		m.isolated--
	}
}

func (w *World) blocked(from, to *Machine) bool {
	return from.isolated > 0 || to.isolated > 0 || w.cuts[route{from, to}] > 0
}

func (w *World) latency(from, to *Machine) time.Duration {
	return w.Weather.Message.draw(w) + from.Lag + to.Lag
}

// Send delivers to whichever process runs when the message arrives. Real links
// die with their processes, but nothing may depend on that.
func (p *process) Send(id federation.ReplicaID, kind host.Kind, body []byte) {
	from, w := p.machine, p.machine.world
	if !p.alive() {
		return
	}
	to := w.machines[id]
	if caller := p.callers[id]; caller != nil && caller.alive() {
		to = caller.machine
	}
	if to == nil || len(body) > host.MaxMessage {
		panic(fmt.Sprintf("%v sends %d bytes to %v", from.ID, len(body), id))
	}
	sent := Event{Kind: Sent, Machine: from.ID, Peer: id, Message: kind, Body: body}
	w.emit(sent)
	if w.refusals[route{from, to}] > 0 {
		w.After(w.latency(from, to), func() { p.turn(func() { p.program.LinkDown(id) }) })
	}
	if w.blocked(from, to) || w.Drop != nil && w.Drop(sent) || w.Chance(w.Weather.Loss) {
		return
	}
	for _, line := range w.lines {
		if line.carries(from.ID, id) {
			line.send(p, to, kind, body)
			return
		}
	}
	for again := true; again; again = w.Chance(w.Weather.Repeat) {
		w.After(w.latency(from, to), func() { p.arrive(to, kind, body) })
	}
}

func (p *process) arrive(to *Machine, kind host.Kind, body []byte) {
	from, w, receiver := p.machine, p.machine.world, to.process
	if receiver == nil {
		w.reportDown(to, p)
		return
	}
	p.link(receiver)
	receiver.noteCaller(p)
	receiver.turn(func() {
		w.emit(Event{Kind: Received, Machine: to.ID, Peer: from.ID, Message: kind, Body: body})
		receiver.program.Peer(from.ID, kind, bytes.Clone(body))
	})
}

// reportDown tells a process that its link to a machine broke, if that news can
// reach it.
func (w *World) reportDown(down *Machine, p *process) {
	if !down.dark && !w.blocked(down, p.machine) {
		w.After(w.latency(down, p.machine), func() { p.turn(func() { p.program.LinkDown(down.ID) }) })
	}
}
