package line

import (
	"bytes"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/wire"
)

// hours says where each lane stands in its day. It is a polling station's: anyone
// may join until the closing time, and whoever asked by last call is served even
// after that, until the hard stop.
type hours struct {
	opened  federation.Lanes // they stay so even if the clock steps back
	settled federation.Lanes // all who asked by last call have joined, so the final batch may start
	overdue federation.Lanes // past the closing time
	stopped federation.Lanes // past the hard stop
	closing federation.Lanes // their close has been proposed
	cutOff  federation.Lanes // closed by this leader with voters left, for want of a relay

	// disturbed is when the last fault scattered the line, on the host's clock.
	disturbed time.Duration
	noted     time.Duration // when the lines were last held against the log's notes

	called  time.Time // the last call about which the doors were last asked
	unheard int       // a bit for each door that has yet to answer
}

func (l *Line) opens(lane int) time.Time {
	return l.manifest.Referenda[l.office.Referenda[lane]].Opens
}

func (l *Line) lastCall(lane int) time.Time {
	return l.Box.Closes(lane).Add(-l.manifest.Mixing.LastCall)
}
func (l *Line) hardStop(lane int) time.Time {
	return l.Box.Closes(lane).Add(l.manifest.Mixing.Overtime)
}

func (l *Line) firstLastCall(lanes federation.Lanes) (first time.Time) {
	for lane := range lanes.All() {
		first = earliest(first, l.lastCall(lane))
	}
	return first
}

// disturb notes a fault after which voters have to find their way back.
func (l *Line) disturb() {
	l.hours.disturbed = l.Host.Now()
	l.expect(timing.Regather)
}

// expect keeps short batches and the close waiting for voters who will be back within d.
func (l *Line) expect(d time.Duration) {
	l.policy.regather = latest(l.policy.regather, l.now().Add(d))
}

// calm reports whether everyone whom the last fault scattered can be back.
func (l *Line) calm() bool { return l.Host.Now()-l.hours.disturbed >= timing.TicketWait }

// keepHours moves the lanes on as the time says.
func (l *Line) keepHours(now time.Time) {
	h, overdue := &l.hours, l.hours.overdue
	reached := func(t time.Time) bool {
		if now.Before(t) {
			l.wakeBy(t, now)
		}
		return !now.Before(t)
	}
	h.overdue, h.stopped = 0, 0
	for lane := range (l.office.Lanes() &^ l.Box.Closed()).All() {
		bit := federation.Lane(lane)
		if reached(l.opens(lane)) {
			h.opened |= bit
		}
		if !reached(l.lastCall(lane)) {
			h.settled &^= bit
			continue
		}
		l.wakeIn(timing.Tick) // which also shows at once if this process is held up
		if l.settle(l.lastCall(lane), reached) && l.calm() {
			h.settled |= bit
		} else {
			h.settled &^= bit
		}
		if reached(l.Box.Closes(lane)) {
			h.overdue |= bit
		}
		if reached(l.hardStop(lane)) {
			h.stopped |= bit
		}
	}
	if h.overdue&^overdue != 0 {
		l.sweep(now)
	}
}

// settle reports whether all who asked by a last call have joined. It asks the
// doors, since at most offices nobody is still connecting and the final batch need not wait.
func (l *Line) settle(lastCall time.Time, reached func(time.Time) bool) bool {
	h := &l.hours
	if reached(lastCall.Add(timing.Grace)) {
		return true
	}
	if reached(lastCall.Add(timing.DialTime)) && lastCall.After(h.called) {
		h.called, h.unheard = lastCall, 1<<len(l.office.Replicas)-1
		for replica := range l.office.Replicas {
			l.Outbox.Add(replica, door.Note{Kind: door.Drain, Body: h.call()})
		}
	}
	return !lastCall.After(h.called) && h.unheard == 0
}

func (h *hours) call() []byte { return wire.AppendU64(nil, uint64(h.called.UnixMilli())) }

func (l *Line) drained(replica int, call []byte) {
	if bytes.Equal(call, l.hours.call()) {
		l.hours.unheard &^= 1 << replica
		l.stale = true
	}
}

// inTime returns the lanes whose last call a voter made.
func (l *Line) inTime(v *voter) (lanes federation.Lanes) {
	for lane := range v.lanes.All() {
		if !v.asked.After(l.lastCall(lane)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// sweep tells the voters in the line of the lanes that are over for them.
func (l *Line) sweep(now time.Time) {
	for _, v := range l.queue.all() {
		l.become(v, joining)
		if l.narrow(v, now) {
			l.become(v, waiting)
		}
	}
}

// narrow takes from a voter, with a refusal, each lane in which it can get no token.
// If no open one is left it dismisses the voter, and reports false.
func (l *Line) narrow(v *voter, now time.Time) bool {
	var refusals []protocol.Refusal
	refuse := func(lanes federation.Lanes, refusal protocol.Refusal) {
		if lanes &= v.lanes; lanes != 0 {
			refusal.Referenda = l.office.ReferendaOf(lanes)
			v.lanes, refusals = v.lanes&^lanes, append(refusals, refusal)
		}
	}
	closed := l.Box.Closed()
	if l.Box.Cancellation(v.index) != nil {
		refuse(v.lanes, protocol.Refusal{Code: protocol.Cancelled})
	} else if !l.Box.Entitled(v.index) {
		refuse(v.lanes, protocol.Refusal{Code: protocol.NotOnRoll})
	}
	refuse(l.Box.Spent(v.index), protocol.Refusal{Code: protocol.Served})
	if !l.manifest.TakesVoters() {
		refuse(v.lanes, protocol.Refusal{Code: protocol.Closed})
	}
	refuse((closed|l.hours.overdue)&^l.inTime(v), protocol.Refusal{Code: protocol.Closed})
	refuse(closed&l.hours.cutOff, protocol.Refusal{Code: protocol.NoRelay})
	refuse(l.closedOnALine(now), protocol.Refusal{Code: protocol.HardStop})
	refuse(closed, protocol.Refusal{Code: protocol.Stranded})
	if v.lanes&l.hours.opened != 0 {
		l.inform(v, refusals...)
		return true
	}
	var opens time.Time
	for lane := range v.lanes.All() {
		opens = earliest(opens, l.opens(lane))
	}
	refuse(v.lanes, protocol.Refusal{Code: protocol.NotOpen, RetryAfter: opens.Sub(now)})
	l.dismiss(v, refusals...)
	return false
}

// closedOnALine returns the lanes that closed with enough voters left for a batch. Before
// the hard stop that proves nothing, since a close also counts those who might have come back.
func (l *Line) closedOnALine(now time.Time) (lanes federation.Lanes) {
	for lane := range l.Box.Closed().All() {
		if l.Box.Left(lane) >= l.manifest.Mixing.Floor && !now.Before(l.hardStop(lane)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}
