package office

import (
	"cmp"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// outside implements line.Outside. Any message from another office is a sign of life, but only of the way
// to that one, which may be in the same building. So it is a silence too if most fall silent together.
// When a silence ends, those say for how long they have been running. It was this office that was cut off,
// unless every one of them says that it was not running.
type outside struct {
	host             host.Host
	contacts         []federation.ReplicaID
	neighbours       []*neighbour // their offices
	heard, asked     time.Duration
	roundTrip, timed time.Duration // and when that was measured

	since     time.Duration          // when the first silence began that has not been judged, or zero
	silent    []federation.ReplicaID // those who fell silent in the last
	lasts     bool                   // most of the offices that answered before it are still silent
	noticed   time.Duration          // when this process first saw that
	silence   door.Trouble           // the last that has ended
	ranBy     time.Duration          // a process that has run since then ran through it
	unexcused []federation.ReplicaID // those who have yet to say where they were meanwhile
	cut       door.Trouble
}

// A neighbour is an office that has contacts.
type neighbour struct {
	contacts []federation.ReplicaID
	last     federation.ReplicaID // to be heard
	heard    time.Duration        // or zero, if not since the calls began
	counts   bool                 // it was answering when the last silence began
}

func (o *outside) neighbourAt(office int) *neighbour {
	if i := slices.IndexFunc(o.neighbours, func(n *neighbour) bool { return n.last.Office == office }); i >= 0 {
		return o.neighbours[i]
	}
	return nil
}

func newOutside(h host.Host, m *federation.Manifest, office int) *outside {
	o := &outside{host: h, heard: h.Now() - time.Hour, asked: h.Now() - time.Hour}
	ids := slices.Concat(m.Witnesses(office), m.Offices[office].Relays)
	if parent := m.Offices[office].Parent; parent >= 0 {
		for replica := range m.Offices[parent].Replicas {
			ids = append(ids, federation.ReplicaID{Office: parent, Replica: replica})
		}
	}
	for _, id := range ids {
		if id.Office == office || slices.Contains(o.contacts, id) {
			continue
		}
		n := o.neighbourAt(id.Office)
		if n == nil {
			n = &neighbour{last: id}
			o.neighbours = append(o.neighbours, n)
		}
		o.contacts, n.contacts = append(o.contacts, id), append(n.contacts, id)
	}
	return o
}

// calling reports whether an answer is owed.
func (o *outside) calling() bool { return o.host.Now()-o.asked < timing.Unheard }

// notice notes a silence that is going on. Nothing but its judgement takes that back, not even a pause of this process.
func (o *outside) notice() {
	switch {
	case !o.calling():
	case o.host.Now()-o.heard >= timing.Unheard:
		o.fall(o.contacts, o.heard)
	case !o.lasts:
		if silent, since := o.fallenSilent(); silent != nil {
			o.fall(silent, since)
		}
	}
}

// fall begins a silence, or widens the one that lasts.
func (o *outside) fall(silent []federation.ReplicaID, since time.Duration) {
	if !o.lasts {
		o.noticed = o.host.Now()
		for _, n := range o.neighbours {
			n.counts = n.heard != 0 && since-n.heard < timing.Unheard
		}
	}
	o.since, o.silent, o.lasts = cmp.Or(o.since, since), silent, true
}

// mostAreSilent reports whether most of the offices that were answering when the silence began have not been heard since.
func (o *outside) mostAreSilent() bool {
	majority := 0
	for _, n := range o.neighbours {
		switch {
		case !n.counts || n.heard == 0:
		case o.noticed-n.heard < timing.Unheard:
			majority--
		default:
			majority++
		}
	}
	return majority > 0
}

// fallenSilent returns the contacts in the offices that have, if they are most of those that answered just before.
func (o *outside) fallenSilent() (silent []federation.ReplicaID, since time.Duration) {
	majority := 0
	for _, n := range o.neighbours {
		switch quiet := o.host.Now() - n.heard; {
		case n.heard == 0 || quiet >= 2*timing.Unheard:
		case quiet < timing.Unheard:
			majority--
		default:
			majority, silent, since = majority+1, append(silent, n.contacts...), max(since, n.heard)
		}
	}
	if majority <= 0 {
		return nil, 0
	}
	return silent, since
}

// linkDown takes an office that has hung up out of that count. A line that is cut only falls silent.
func (o *outside) linkDown(id federation.ReplicaID) {
	if n := o.neighbourAt(id.Office); n != nil && n.last == id && o.host.Now()-n.heard < timing.Stall {
		n.heard = 0
	}
}

// forget drops a silence that an earlier term has left unjudged. The log says whether it still is.
func (o *outside) forget() { o.since, o.lasts = 0, false }

func (o *outside) hear(from federation.ReplicaID, kind host.Kind, body []byte) {
	now := o.host.Now()
	o.notice()
	if o.heard = now; slices.Contains(o.contacts, from) {
		n := o.neighbourAt(from.Office)
		n.last, n.heard = from, now
	}
	if o.lasts && !o.mostAreSilent() {
		o.judge(now - timing.Unheard)
	}
	stamp, ran, ok := parsePong(body)
	if !ok || kind != host.KindPresence {
		return
	}
	o.unexcused = slices.DeleteFunc(o.unexcused, func(id federation.ReplicaID) bool { return id == from })
	switch {
	case o.lasts || !slices.Contains(o.silent, from):
	case now-ran <= o.ranBy:
		o.cut, o.since = o.silence, 0
	case len(o.unexcused) == 0:
		o.since = 0
	}
	if took := now - stamp; stamp != 0 && took > 0 && took < 2*timing.Unheard {
		if o.roundTrip != 0 { // it rises slowly, since answers that a silence has held up come all at once
			took = min(took, o.roundTrip+min(now-o.timed, timing.Heartbeat))
		}
		o.roundTrip, o.timed = took, now
	}
}

// judge asks about a silence that has ended.
func (o *outside) judge(ranBy time.Duration) {
	o.silence, o.lasts = door.Trouble{Began: o.since, Ended: o.host.Now()}, false
	o.ranBy, o.unexcused = ranBy, slices.Clone(o.silent)
	for _, n := range o.neighbours {
		n.heard = 0 // or those who are back a moment later would make another
	}
	o.ping(o.silent...)
}

// Inherit implements line.Outside. It is not known when the silence ended, so its beginning decides.
func (o *outside) Inherit(since time.Duration) {
	o.heard, o.since, o.silent = o.host.Now(), since, o.contacts
	o.judge(since)
}

// RoundTrip implements line.Outside.
func (o *outside) RoundTrip() time.Duration { return o.roundTrip }

// Call pings whoever spoke last in each office, and everyone there while none has for two heartbeats or a silence is unjudged. It does not wait for
// an answer before the next, so a long round trip makes no silence.
func (o *outside) Call() (cut door.Trouble, silent time.Duration) {
	now := o.host.Now()
	if len(o.contacts) == 0 {
		return door.Trouble{}, 0
	}
	if now-o.asked >= timing.Heartbeat {
		o.callAll()
	}
	if o.notice(); o.since != 0 && !o.lasts && now-o.silence.Ended >= 2*timing.Unheard {
		o.cut, o.since = o.silence, 0
	}
	return o.cut, o.since
}

func (o *outside) callAll() {
	now, anew := o.host.Now(), !o.calling()
	if anew {
		o.heard = now // nobody had been asked to speak
	}
	asked := o.asked
	for _, n := range o.neighbours {
		switch {
		case !anew || o.lasts:
		case n.heard != 0 && asked-n.heard < timing.Unheard && now-asked < timing.LongWait:
			n.heard = now // it was answering before a pause
		default:
			n.heard = 0
		}
		if now-n.heard < 2*timing.Heartbeat && o.since == 0 {
			o.ping(n.last)
		} else {
			o.ping(n.contacts...)
		}
	}
}

func (o *outside) ping(to ...federation.ReplicaID) {
	for _, id := range to {
		o.host.Send(id, host.KindPresence, pingBody(o.host.Now()))
	}
	o.asked = o.host.Now()
}
