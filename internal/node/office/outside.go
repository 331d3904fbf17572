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

// outside implements line.Outside. Any message from another office is a sign of life. When a silence
// ends, the others say for how long they have been running. It was this office that was cut off, unless
// every one of them says that it was not running.
type outside struct {
	host             host.Host
	contacts         []federation.ReplicaID
	last             federation.ReplicaID // to be heard
	heard, asked     time.Duration
	roundTrip, timed time.Duration // and when that was measured

	since     time.Duration          // when the first silence began that has not been judged, or zero
	lasts     bool                   // one is going on
	silence   door.Trouble           // the last that has ended
	ranBy     time.Duration          // a process that has run since then ran through it
	unexcused []federation.ReplicaID // those who have yet to say where they were meanwhile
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

// notice notes a silence that is going on. Nothing but its judgement takes that back, not even a pause of this process.
func (o *outside) notice() {
	if o.calling() && o.host.Now()-o.heard >= timing.Unheard {
		o.since, o.lasts = cmp.Or(o.since, o.heard), true
	}
}

// forget drops a silence that an earlier term has left unjudged. The log says whether it still is.
func (o *outside) forget() { o.since, o.lasts = 0, false }

func (o *outside) hear(from federation.ReplicaID, kind host.Kind, body []byte) {
	now := o.host.Now()
	if o.notice(); o.lasts {
		o.judge(now - timing.Unheard)
	}
	o.last, o.heard = from, now
	stamp, ran, ok := parsePong(body)
	if !ok || kind != host.KindPresence {
		return
	}
	o.unexcused = slices.DeleteFunc(o.unexcused, func(id federation.ReplicaID) bool { return id == from })
	if now-ran <= o.ranBy {
		o.cut, o.since = o.silence, 0
	} else if len(o.unexcused) == 0 {
		o.since = 0
	}
	if took := now - stamp; stamp != 0 && took > 0 && took < 2*timing.Unheard {
		if o.roundTrip != 0 { // it rises slowly, since answers that a silence has held up come all at once
			took = min(took, o.roundTrip+min(now-o.timed, timing.Heartbeat))
		}
		o.roundTrip, o.timed = took, now
	}
}

// judge asks everyone about a silence that has ended.
func (o *outside) judge(ranBy time.Duration) {
	o.silence, o.lasts = door.Trouble{Began: o.since, Ended: o.host.Now()}, false
	o.ranBy, o.unexcused = ranBy, slices.Clone(o.contacts)
	o.ping(o.contacts...)
}

// Inherit implements line.Outside. It is not known when the silence ended, so its beginning decides.
func (o *outside) Inherit(since time.Duration) {
	o.heard, o.since = o.host.Now(), since
	o.judge(since)
}

// RoundTrip implements line.Outside.
func (o *outside) RoundTrip() time.Duration { return o.roundTrip }

// Call pings whoever spoke last, and everyone while none has for two heartbeats or a silence is unjudged. It does not wait for
// an answer before the next, so a long round trip makes no silence.
func (o *outside) Call() (cut door.Trouble, silent time.Duration) {
	now := o.host.Now()
	if len(o.contacts) == 0 {
		return door.Trouble{}, 0
	}
	switch {
	case now-o.asked < timing.Heartbeat:
	case now-o.heard < 2*timing.Heartbeat && o.since == 0:
		o.ping(o.last)
	default:
		if !o.calling() {
			o.heard = now // nobody had been asked to speak
		}
		o.ping(o.contacts...)
	}
	if o.notice(); o.since != 0 && !o.lasts && now-o.silence.Ended >= 2*timing.Unheard {
		o.cut, o.since = o.silence, 0
	}
	return o.cut, o.since
}

func (o *outside) ping(to ...federation.ReplicaID) {
	for _, id := range to {
		o.host.Send(id, host.KindPresence, pingBody(o.host.Now()))
	}
	o.asked = o.host.Now()
}
