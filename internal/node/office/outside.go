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
// to that one, which may be in the same building. So it is a silence too while most neighbours are silent.
// One that has answered counts until it hangs up, whatever silences begin and end meanwhile.
//
// When a silence ends, those who were silent say for how long they have been running. It was this office
// that was cut off, unless every one of them says that it was not running.
type outside struct {
	host             host.Host
	contacts         []federation.ReplicaID
	neighbours       []*neighbour  // their offices
	heard, asked     time.Duration // the last sign of life, and when all had last been heard or called
	askedAll         time.Duration // when all were last called, whatever had been heard
	resumed          time.Duration // when the calls began, or went on after a pause. Nobody owed an answer before
	roundTrip, timed time.Duration // and when that was measured

	since     time.Duration          // when the first silence began that has not been judged, or zero
	silent    []federation.ReplicaID // those who have been silent in it
	lasts     bool                   // it has not ended
	silence   door.Trouble           // the last that has ended
	ranBy     time.Duration          // a process that has run since then ran through it
	unexcused []federation.ReplicaID // those who have yet to say where they were meanwhile
	cut       door.Trouble
}

// A neighbour is an office that has contacts.
type neighbour struct {
	contacts []federation.ReplicaID
	last     federation.ReplicaID // to be heard
	heard    time.Duration
	called   time.Duration
	broke    time.Duration // when the link to that contact first did since, or zero
	counts   bool          // it has answered the calls, and not hung up
	silent   bool          // it has left them unanswered for timing.Unheard
}

func (n *neighbour) isSilent() bool { return n.silent }

func (o *outside) neighbourAt(office int) *neighbour {
	if i := slices.IndexFunc(o.neighbours, func(n *neighbour) bool { return n.last.Office == office }); i >= 0 {
		return o.neighbours[i]
	}
	return nil
}

func newOutside(h host.Host, m *federation.Manifest, office int) *outside {
	longAgo := h.Now() - time.Hour
	o := &outside{host: h, heard: longAgo, asked: longAgo, askedAll: longAgo}
	ids := slices.Concat(m.KeeperReplicas(office), m.Offices[office].Relays)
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
			n = &neighbour{last: id, heard: longAgo, called: longAgo}
			o.neighbours = append(o.neighbours, n)
		}
		o.contacts, n.contacts = append(o.contacts, id), append(n.contacts, id)
	}
	return o
}

// calling reports whether an answer is owed.
func (o *outside) calling() bool { return o.host.Now()-o.asked < timing.Unheard }

// most reports whether the neighbours that count and are missing outnumber those that are not missing.
func (o *outside) most(missing func(*neighbour) bool) bool {
	majority := 0
	for _, n := range o.neighbours {
		if !missing(n) {
			majority--
		} else if n.counts {
			majority++
		}
	}
	return majority > 0
}

// notice notes a silence that is going on. Nothing but its judgement takes that back, not even a pause of this process.
func (o *outside) notice() {
	overdue := o.host.Now() - timing.Unheard
	if !o.calling() || o.resumed > overdue {
		return
	}
	since := o.resumed
	for _, n := range o.neighbours {
		if n.silent = n.silent || n.heard <= overdue; n.silent {
			since = max(since, n.heard)
		}
	}
	nobody := o.heard <= overdue
	if !nobody && !o.most((*neighbour).isSilent) {
		return
	}
	if o.since == 0 {
		o.since, o.silent = since, nil
	}
	o.lasts = true
	for _, n := range o.neighbours {
		if (nobody || n.silent && n.counts) && !slices.Contains(o.silent, n.last) {
			o.silent = append(o.silent, n.contacts...)
		}
	}
}

// linkDown takes an office that has hung up out of the count. It has if it refuses the next call too.
// A line that is cut falls silent or has no route, though a link may break as it comes back.
func (o *outside) linkDown(id federation.ReplicaID) {
	n, now := o.neighbourAt(id.Office), o.host.Now()
	if n == nil || n.last != id || n.silent {
		return
	}
	if n.broke = cmp.Or(n.broke, now); now-n.broke >= timing.Tick {
		n.counts = false
	}
}

// noRoute keeps the call that has just failed from passing for a refused one.
func (o *outside) noRoute(id federation.ReplicaID) {
	if n := o.neighbourAt(id.Office); n != nil && n.last == id {
		n.broke = 0
	}
}

// forget drops a silence that an earlier term has left unjudged. The log says whether it still is.
func (o *outside) forget() {
	o.since, o.lasts = 0, false
	for _, n := range o.neighbours {
		n.silent, n.broke = false, 0
	}
}

func (o *outside) hear(from federation.ReplicaID, kind host.Kind, body []byte) {
	now := o.host.Now()
	o.notice()
	if o.heard = now; slices.Contains(o.contacts, from) {
		n := o.neighbourAt(from.Office)
		*n = neighbour{contacts: n.contacts, last: from, heard: now, called: n.called, counts: true}
	}
	if o.lasts && !o.most((*neighbour).isSilent) {
		o.judge(now - timing.Unheard)
	}
	if kind != host.KindPresence {
		return
	}
	stamp, ran, ok := parsePong(body)
	if !ok {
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
			took = min(took, o.roundTrip+min(now-o.timed, timing.Pulse))
		}
		o.roundTrip, o.timed = took, now
	}
}

// judge asks about a silence that has ended.
func (o *outside) judge(ranBy time.Duration) {
	o.silence, o.lasts = door.Trouble{Began: o.since, Ended: o.host.Now()}, false
	o.ranBy, o.unexcused, o.asked = ranBy, slices.Clone(o.silent), o.host.Now()
	o.ping(o.silent...)
}

// Inherit implements line.Outside. It is not known when the silence ended, so its beginning decides.
// Nor is it known who answered the earlier leader, so all count.
func (o *outside) Inherit(since time.Duration) {
	o.resumed, o.since, o.silent = o.host.Now(), since, slices.Clone(o.contacts)
	for _, n := range o.neighbours {
		n.counts = true
	}
	o.judge(since)
}

// HeardSince implements line.Outside.
func (o *outside) HeardSince(t time.Duration) bool {
	if len(o.contacts) == 0 || o.heard >= t && !o.most(func(n *neighbour) bool { return n.heard < t }) {
		return true
	}
	if o.askedAll < t {
		o.askedAll = o.host.Now()
		o.call(func(*neighbour) bool { return true })
	}
	return false
}

// RoundTrip implements line.Outside.
func (o *outside) RoundTrip() time.Duration { return o.roundTrip }

// Call implements line.Outside.
func (o *outside) Call() (cut door.Trouble, silent time.Duration) {
	now := o.host.Now()
	if len(o.contacts) == 0 {
		return door.Trouble{}, 0
	}
	o.call(o.isDue)
	if o.notice(); o.since != 0 && !o.lasts && now-o.silence.Ended >= 2*timing.Unheard {
		o.cut, o.since = o.silence, 0
	}
	return o.cut, o.since
}

// isDue reports whether a neighbour needs a call. It gets one in each timing.Pulse, without a wait for the answer, so that a
// long round trip makes no silence. But while all is well and answers are quick, any message stands in for the next call.
// Only a call shows that answers are quick, so some neighbour must have answered one lately.
func (o *outside) isDue(n *neighbour) bool {
	now := o.host.Now()
	isCalm := o.since == 0 && n.broke == 0 && o.roundTrip < timing.Tick && now-o.timed < timing.Unheard
	return now-n.called >= timing.Pulse && (!isCalm || now-n.heard >= timing.Pulse)
}

// call pings whoever spoke last in some offices. It pings everyone there while the last call
// is unanswered and none has spoken for two, while that link is broken, or while a silence is unjudged.
func (o *outside) call(isDue func(*neighbour) bool) {
	now := o.host.Now()
	if !o.calling() {
		o.resumed = now
	}
	stale := now-o.asked >= timing.LongWait && !o.lasts // those calls were for another close
	o.asked = now
	for _, n := range o.neighbours {
		if !isDue(n) {
			o.asked = min(o.asked, max(n.heard, n.called))
			continue
		}
		if stale {
			n.counts, n.silent = false, false
		}
		isLost := now-n.heard >= timing.Unheard || now-n.heard >= 2*timing.Pulse && n.called > n.heard
		if n.called = now; isLost || n.broke != 0 || o.since != 0 {
			o.ping(n.contacts...)
		} else {
			o.ping(n.last)
		}
	}
}

func (o *outside) ping(to ...federation.ReplicaID) {
	for _, id := range to {
		o.host.Send(id, host.KindPresence, pingBody(o.host.Now()))
	}
}
