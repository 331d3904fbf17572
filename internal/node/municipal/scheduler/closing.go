package scheduler

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/protocol"
	"referendum/record"
)

// close proposes the close of each lane that is past its closing time and has
// nobody left whom it could serve.
func (s *Scheduler) close(now time.Time) {
	if !s.calm() || now.Before(s.policy.regather) {
		return
	}
	for lane := range (s.hours.overdue &^ s.hours.closing).All() {
		if slices.ContainsFunc(s.runs, func(r *run) bool { return r.lanes.Has(lane) }) {
			continue
		}
		held := slices.ContainsFunc(s.Box.Holds(), func(h *ballotbox.Hold) bool { return h.Lanes.Has(lane) })
		// A held run's ballots were cast in time and cannot be replaced. They are given
		// up only if the office has been working, and no relay has answered, for a whole overtime.
		if held && (!s.hours.stopped.Has(lane) || s.Host.Now()-max(s.hours.disturbed, s.lastHeld) < s.manifest.Mixing.Overtime) {
			continue
		}
		requests := s.unserved(lane)
		enough := len(requests) >= s.manifest.Mixing.Floor
		if enough && !s.hours.stopped.Has(lane) || s.Log.Propose(ballotbox.CloseEntry(lane, s.Box.Closes(lane), requests)) != nil {
			continue
		}
		s.hours.closing |= federation.Lane(lane)
		switch {
		case held, enough && s.stockedRelay() < 0:
			s.hours.causes[lane] = protocol.NoRelay
		case enough:
			s.hours.causes[lane] = protocol.HardStop
		}
	}
}

// unserved returns the requests of the connected voters who asked for a lane in time
// and have no token in it. Some may be following a run that will give them none.
func (s *Scheduler) unserved(lane int) (requests []federation.Request) {
	listed := map[int]bool{}
	for _, v := range s.seatedVoters() {
		if s.inTime(v).Has(lane) && !s.Box.Spent(v.index).Has(lane) && s.Box.Entitled(v.index) && !s.Box.Cheated(v.index) && !listed[v.index] {
			requests, listed[v.index] = append(requests, v.request), true
		}
	}
	return requests[:min(len(requests), ballotbox.MaxRequests)]
}

// Amended says that the log has carried out an officials' order.
func (s *Scheduler) Amended(order *record.Order) {
	if order.Extend != nil {
		// A close that was proposed for the old time will change nothing.
		for lane := range s.office.LanesOf(order.Extend.Referendum).All() {
			s.hours.closing &^= federation.Lane(lane)
			s.hours.causes[lane] = 0
		}
	}
	s.keepHours(s.now())
	s.sweep(s.now())
	s.stale = true
}

// Closed says that the log has closed a lane. Only now are its voters refused, since
// another leader might have served them.
func (s *Scheduler) Closed() {
	s.sweep(s.now())
	s.stale = true
}
