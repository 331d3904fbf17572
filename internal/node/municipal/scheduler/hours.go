package scheduler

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

func (s *Scheduler) opens(lane int) time.Time {
	return s.manifest.Referenda[s.office.Referenda[lane]].Opens
}

func (s *Scheduler) lastCall(lane int) time.Time {
	return s.Box.Closes(lane).Add(-s.manifest.Mixing.LastCall)
}
func (s *Scheduler) hardStop(lane int) time.Time {
	return s.Box.Closes(lane).Add(s.manifest.Mixing.Overtime)
}

func (s *Scheduler) firstLastCall(lanes federation.Lanes) (first time.Time) {
	for lane := range lanes.All() {
		first = earliest(first, s.lastCall(lane))
	}
	return first
}

// disturb notes a fault after which voters have to find their way back.
func (s *Scheduler) disturb() {
	s.hours.disturbed = s.Host.Now()
	s.expect(timing.Regather)
}

// expect keeps short batches and the close waiting for voters who will be back within d.
func (s *Scheduler) expect(d time.Duration) {
	s.policy.regather = latest(s.policy.regather, s.now().Add(d))
}

// calm reports whether everyone whom the last fault scattered can be back.
func (s *Scheduler) calm() bool { return s.Host.Now()-s.hours.disturbed >= timing.TicketWait }

// keepHours moves the lanes on as the time says.
func (s *Scheduler) keepHours(now time.Time) {
	h, overdue := &s.hours, s.hours.overdue
	reached := func(t time.Time) bool {
		if now.Before(t) {
			s.wakeBy(t, now)
		}
		return !now.Before(t)
	}
	h.overdue, h.stopped = 0, 0
	for lane := range (s.office.Lanes() &^ s.Box.Closed()).All() {
		bit := federation.Lane(lane)
		if reached(s.opens(lane)) {
			h.opened |= bit
		}
		if !reached(s.lastCall(lane)) {
			h.settled &^= bit
			continue
		}
		s.wakeIn(timing.Tick) // which also shows at once if this process is held up
		if s.settle(s.lastCall(lane), reached) && s.calm() {
			h.settled |= bit
		} else {
			h.settled &^= bit
		}
		if reached(s.Box.Closes(lane)) {
			h.overdue |= bit
		}
		if reached(s.hardStop(lane)) {
			h.stopped |= bit
		}
	}
	if h.overdue&^overdue != 0 {
		s.sweep(now)
	}
}

// settle reports whether all who asked by a last call have joined. It asks the
// doors, since at most offices nobody is still connecting and the final batch need not wait.
func (s *Scheduler) settle(lastCall time.Time, reached func(time.Time) bool) bool {
	h := &s.hours
	if reached(lastCall.Add(timing.Grace)) {
		return true
	}
	if reached(lastCall.Add(timing.DialTime)) && lastCall.After(h.called) {
		h.called, h.unheard = lastCall, 1<<len(s.office.Replicas)-1
		for replica := range s.office.Replicas {
			s.Outbox.Add(replica, door.Note{Kind: door.Drain, Body: h.call()})
		}
	}
	return !lastCall.After(h.called) && h.unheard == 0
}

func (h *hours) call() []byte { return wire.AppendU64(nil, uint64(h.called.UnixMilli())) }

func (s *Scheduler) drained(replica int, call []byte) {
	if bytes.Equal(call, s.hours.call()) {
		s.hours.unheard &^= 1 << replica
		s.stale = true
	}
}

// inTime returns the lanes whose last call a voter made.
func (s *Scheduler) inTime(v *voter) (lanes federation.Lanes) {
	for lane := range v.lanes.All() {
		if !v.asked.After(s.lastCall(lane)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}

// sweep tells the voters in the line of the lanes that are over for them.
func (s *Scheduler) sweep(now time.Time) {
	voters := s.line.all()
	s.line = line{}
	for _, v := range voters {
		if s.narrow(v, now) {
			s.line.add(v)
		} else {
			s.release(v)
		}
	}
}

// narrow takes from a voter, with a refusal, each lane in which it can get no token.
// If no open one is left it dismisses the voter, and reports false.
func (s *Scheduler) narrow(v *voter, now time.Time) bool {
	var refusals []protocol.Refusal
	refuse := func(lanes federation.Lanes, refusal protocol.Refusal) {
		if lanes &= v.lanes; lanes != 0 {
			refusal.Referenda = s.office.ReferendaOf(lanes)
			v.lanes, refusals = v.lanes&^lanes, append(refusals, refusal)
		}
	}
	closed := s.Box.Closed()
	if s.Box.Cancellation(v.index) != nil {
		refuse(v.lanes, protocol.Refusal{Code: protocol.Cancelled})
	} else if !s.Box.Entitled(v.index) {
		refuse(v.lanes, protocol.Refusal{Code: protocol.NotOnRoll})
	}
	refuse(s.Box.Spent(v.index), protocol.Refusal{Code: protocol.Served})
	if !s.Signer.Manifest().TakesVoters() {
		refuse(v.lanes, protocol.Refusal{Code: protocol.Closed})
	}
	refuse((closed|s.hours.overdue)&^s.inTime(v), protocol.Refusal{Code: protocol.Closed})
	refuse(closed&s.hours.cutOff, protocol.Refusal{Code: protocol.NoRelay})
	refuse(s.closedOnALine(now), protocol.Refusal{Code: protocol.HardStop})
	refuse(closed, protocol.Refusal{Code: protocol.Stranded})
	if v.lanes&s.hours.opened != 0 {
		s.inform(v, refusals...)
		return true
	}
	var opens time.Time
	for lane := range v.lanes.All() {
		opens = earliest(opens, s.opens(lane))
	}
	refuse(v.lanes, protocol.Refusal{Code: protocol.NotOpen, RetryAfter: opens.Sub(now)})
	s.dismiss(v, refusals...)
	return false
}

// closedOnALine returns the lanes that closed with enough voters left for a batch. Before
// the hard stop that proves nothing, since a close also counts those who might have come back.
func (s *Scheduler) closedOnALine(now time.Time) (lanes federation.Lanes) {
	for lane := range s.Box.Closed().All() {
		if s.Box.Left(lane) >= s.manifest.Mixing.Floor && !now.Before(s.hardStop(lane)) {
			lanes |= federation.Lane(lane)
		}
	}
	return lanes
}
