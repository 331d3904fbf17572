package scheduler

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
	"referendum/record"
)

// close proposes the close of each lane that is past its closing time and has
// nobody left whom it could serve.
func (s *Scheduler) close(now time.Time) {
	s.noteLines(now)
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
		if !s.calm() || now.Before(s.policy.regather) {
			// Voters may be on their way back. Only the log can say that too few are.
			noted, known := s.Box.Line(lane)
			if requests = distinct(append(requests, noted...)); !known || len(requests) >= s.manifest.Mixing.Floor {
				continue
			}
		}
		enough := len(requests) >= s.manifest.Mixing.Floor
		if enough && !s.hours.stopped.Has(lane) {
			continue
		}
		requests = distinct(append(requests, s.returning(lane)...))
		if s.Log.Propose(ballotbox.CloseEntry(lane, s.Box.Closes(lane), requests)) != nil {
			continue
		}
		s.hours.closing |= federation.Lane(lane)
		if held || enough && s.stockedRelay() < 0 {
			s.hours.cutOff |= federation.Lane(lane)
		}
	}
}

// unserved returns the requests of the connected voters who asked for a lane in time
// and have no token in it. Some may be following a run that will give them none.
func (s *Scheduler) unserved(lane int) (requests []federation.Request) {
	for _, v := range s.seats {
		if s.owed(v, lane) {
			requests = append(requests, v.request)
		}
	}
	return distinct(requests)
}

// expectBack remembers a voter whose stay the office has ended with lanes still open to it.
func (s *Scheduler) expectBack(v *voter) {
	if v.unseated = s.Host.Now(); v.lanes != 0 {
		s.sentAway = append(s.stillExpected(), v)
	}
}

func (s *Scheduler) stillExpected() []*voter {
	for len(s.sentAway) > 0 && s.Host.Now()-s.sentAway[0].unseated > timing.TicketWait {
		s.sentAway = s.sentAway[1:]
	}
	return s.sentAway
}

// returning is unserved for the voters whom the office has just told to join again, or
// whose place their other device has taken. The seal counts them, but they hold up no close.
func (s *Scheduler) returning(lane int) (requests []federation.Request) {
	away := slices.Clone(s.stillExpected())
	for _, v := range s.seats {
		if v.displaced != nil {
			away = append(away, v.displaced)
		}
	}
	for _, v := range away {
		if s.owed(v, lane) {
			requests = append(requests, v.request)
		}
	}
	return requests
}

func (s *Scheduler) owed(v *voter, lane int) bool {
	return s.inTime(v).Has(lane) && !s.Box.Spent(v.index).Has(lane) && s.Box.Entitled(v.index) && !s.Box.Cheated(v.index)
}

// distinct returns one request for each credential, in an order that a simulation can replay.
func distinct(requests []federation.Request) []federation.Request {
	slices.SortFunc(requests, func(a, b federation.Request) int {
		return cmp.Or(bytes.Compare(a.Credential[:], b.Credential[:]), bytes.Compare(a.Rest[:], b.Rest[:]))
	})
	requests = slices.CompactFunc(requests, func(a, b federation.Request) bool { return a.Credential == b.Credential })
	return requests[:min(len(requests), ballotbox.MaxRequests)]
}

// noteLines keeps the log's note of each lane's line up to date, so that a failover
// at the close does not put off the total. While voters may be on their way back, it
// starts no note and takes nobody out of one, but it still adds those who have come.
func (s *Scheduler) noteLines(now time.Time) {
	h, floor := &s.hours, s.manifest.Mixing.Floor
	if s.Host.Now()-h.noted < timing.Tick {
		return
	}
	h.noted = s.Host.Now()
	for lane := range (h.opened &^ (h.closing | s.Box.Closed())).All() {
		noted, known := s.Box.Line(lane)
		whole := h.settled.Has(lane) && !now.Before(s.policy.regather)
		if long := !known || len(noted) >= floor; long && (!whole || s.line.wanting[lane]+s.running(lane) >= floor) {
			continue // nothing has changed that a new leader would act on
		}
		requests := s.unserved(lane)
		if !whole {
			requests = distinct(append(requests, noted...))
		}
		requests = requests[:min(len(requests), floor)]
		changed := !slices.EqualFunc(requests, noted, func(a, b federation.Request) bool { return a.Credential == b.Credential })
		if !known || changed && min(len(requests), len(noted)) < floor {
			_ = s.Log.Propose(ballotbox.LineEntry(lane, s.Box.Closes(lane), requests)) // or at the next tick
		}
	}
}

// running returns the number of voters in the runs of a lane that are not in the log yet.
func (s *Scheduler) running(lane int) (voters int) {
	for _, r := range s.runs {
		if r.lanes.Has(lane) {
			voters += len(r.voters)
		}
	}
	return voters
}

// Amended says that the log has carried out an officials' order.
func (s *Scheduler) Amended(order *record.Order) {
	if order.Extend != nil {
		// A close that was proposed for the old time will change nothing.
		for lane := range s.office.LanesOf(order.Extend.Referendum).All() {
			s.hours.closing &^= federation.Lane(lane)
			s.hours.cutOff &^= federation.Lane(lane)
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
