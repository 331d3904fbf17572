package office

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// outside implements line.Outside. Any message from another office is a sign of life. When a silence
// ends, the others say for how long they have been running. It was this office that was cut off if
// one of them ran and could not be heard.
type outside struct {
	host             host.Host
	contacts         []federation.ReplicaID
	last             federation.ReplicaID // to be heard
	heard, asked     time.Duration
	roundTrip, timed time.Duration // and when that was measured

	silence   door.Trouble  // the last that has ended
	ranBy     time.Duration // a process that has run since then ran through it
	unexcused bool          // and nobody has yet said where it was meanwhile
	cut       door.Trouble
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
		if id.Office != office && !slices.Contains(o.contacts, id) {
			o.contacts, o.last = append(o.contacts, id), id
		}
	}
	return o
}

// calling reports whether an answer is owed.
func (o *outside) calling() bool { return o.host.Now()-o.asked < timing.Unheard }

func (o *outside) hear(from federation.ReplicaID, kind host.Kind, body []byte) {
	now := o.host.Now()
	if o.calling() && now-o.heard >= timing.Unheard {
		o.judge(o.heard, now-timing.Unheard)
	}
	o.last, o.heard = from, now
	stamp, ran, ok := parsePong(body)
	if !ok || kind != host.KindPresence {
		return
	}
	if o.unexcused = false; now-ran <= o.ranBy {
		o.cut = o.silence
	}
	if took := now - stamp; stamp != 0 && took > 0 && took < 2*timing.Unheard {
		if o.roundTrip != 0 { // it rises slowly, since answers that a silence has held up come all at once
			took = min(took, o.roundTrip+min(now-o.timed, timing.Heartbeat))
		}
		o.roundTrip, o.timed = took, now
	}
}

// judge asks everyone about a silence that has ended.
func (o *outside) judge(began, ranBy time.Duration) {
	o.silence, o.ranBy, o.unexcused = door.Trouble{Began: began, Ended: o.host.Now()}, ranBy, true
	o.ping(o.contacts...)
}

// Inherit implements line.Outside. It is not known when the silence ended, so its beginning decides.
func (o *outside) Inherit(since time.Duration) {
	o.heard = o.host.Now()
	o.judge(since, since)
}

// RoundTrip implements line.Outside.
func (o *outside) RoundTrip() time.Duration { return o.roundTrip }

// Call pings whoever spoke last, and everyone while none has for two heartbeats. It does not wait for
// an answer before the next, so a long round trip makes no silence.
func (o *outside) Call() (cut door.Trouble, silent time.Duration) {
	now := o.host.Now()
	if len(o.contacts) == 0 {
		return door.Trouble{}, 0
	}
	switch {
	case now-o.asked < timing.Heartbeat:
	case now-o.heard < 2*timing.Heartbeat:
		o.ping(o.last)
	default:
		if !o.calling() {
			o.heard = now // nobody had been asked to speak
		}
		o.ping(o.contacts...)
	}
	if o.unexcused && now-o.silence.Ended >= 2*timing.Unheard {
		o.cut, o.unexcused = o.silence, false
	}
	if o.unexcused {
		silent = o.silence.Began
	} else if now-o.heard >= timing.Unheard {
		silent = o.heard
	}
	return o.cut, silent
}

func (o *outside) ping(to ...federation.ReplicaID) {
	for _, id := range to {
		o.host.Send(id, host.KindPresence, pingBody(o.host.Now()))
	}
	o.asked = o.host.Now()
}
