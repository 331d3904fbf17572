package line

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
func (l *Line) close(now time.Time) {
	l.noteLines(now)
	for lane := range (l.hours.overdue &^ l.hours.closing).All() {
		if slices.ContainsFunc(l.batches, func(b *batch) bool { return b.lanes.Has(lane) }) {
			continue
		}
		held := slices.ContainsFunc(l.Box.Holds(), func(h *ballotbox.Hold) bool { return h.Lanes.Has(lane) })
		// A held run's ballots were cast in time and cannot be replaced. They are given
		// up only if the office has been working, and no relay has answered, for a whole overtime.
		if held && (!l.hours.stopped.Has(lane) || l.Host.Now()-max(l.hours.disturbed, l.lastHeld) < l.manifest.Mixing.Overtime) {
			continue
		}
		requests := l.unserved(lane)
		if !l.calm() || now.Before(l.policy.regather) {
			// Voters may be on their way back. Only the log can say that too few are.
			noted, known := l.Box.Line(lane)
			if requests = distinct(append(requests, noted...)); !known || len(requests) >= l.manifest.Mixing.Floor {
				continue
			}
		}
		enough := len(requests) >= l.manifest.Mixing.Floor
		if enough && !l.hours.stopped.Has(lane) {
			continue
		}
		requests = distinct(append(requests, l.returning(lane)...))
		if l.Log.Propose(ballotbox.CloseEntry(lane, l.Box.Closes(lane), requests)) != nil {
			continue
		}
		l.hours.closing |= federation.Lane(lane)
		if held || enough && !l.Runs.Ready() {
			l.hours.cutOff |= federation.Lane(lane)
		}
	}
}

// unserved returns the requests of the connected voters who asked for a lane in time
// and have no token in it. Some may be following a run that will give them none.
func (l *Line) unserved(lane int) (requests []federation.Request) {
	for _, v := range l.stays {
		if l.owed(v, lane) {
			requests = append(requests, v.request)
		}
	}
	return distinct(requests)
}

// expectBack remembers a voter whose stay the office has ended with lanes still open to it.
func (l *Line) expectBack(v *voter) {
	if v.sentAwayAt = l.Host.Now(); v.lanes != 0 {
		l.sentAway = append(l.stillExpected(), v)
	}
}

func (l *Line) stillExpected() []*voter {
	for len(l.sentAway) > 0 && l.Host.Now()-l.sentAway[0].sentAwayAt > timing.TicketWait {
		l.sentAway = l.sentAway[1:]
	}
	return l.sentAway
}

// returning is unserved for the voters whom the office has just told to join again, or
// whose place their other device has taken. The seal counts them, but they hold up no close.
func (l *Line) returning(lane int) (requests []federation.Request) {
	away := slices.Clone(l.stillExpected())
	for _, v := range l.stays {
		if v.displaced != nil {
			away = append(away, v.displaced)
		}
	}
	for _, v := range away {
		if l.owed(v, lane) {
			requests = append(requests, v.request)
		}
	}
	return requests
}

func (l *Line) owed(v *voter, lane int) bool {
	return l.inTime(v).Has(lane) && !l.Box.Spent(v.index).Has(lane) && l.Box.Entitled(v.index) && !l.Box.Cheated(v.index)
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
func (l *Line) noteLines(now time.Time) {
	h, floor := &l.hours, l.manifest.Mixing.Floor
	if l.Host.Now()-h.noted < timing.Tick {
		return
	}
	h.noted = l.Host.Now()
	for lane := range (h.opened &^ (h.closing | l.Box.Closed())).All() {
		noted, known := l.Box.Line(lane)
		whole := h.settled.Has(lane) && !now.Before(l.policy.regather)
		if long := !known || len(noted) >= floor; long && (!whole || l.queue.wanting[lane]+l.running(lane) >= floor) {
			continue // nothing has changed that a new leader would act on
		}
		requests := l.unserved(lane)
		if !whole {
			requests = distinct(append(requests, noted...))
		}
		requests = requests[:min(len(requests), floor)]
		changed := !slices.EqualFunc(requests, noted, func(a, b federation.Request) bool { return a.Credential == b.Credential })
		if !known || changed && min(len(requests), len(noted)) < floor {
			_ = l.Log.Propose(ballotbox.LineEntry(lane, l.Box.Closes(lane), requests)) // or at the next tick
		}
	}
}

// running returns the number of voters in the runs of a lane that are not in the log yet.
func (l *Line) running(lane int) (voters int) {
	for _, b := range l.batches {
		if b.lanes.Has(lane) {
			voters += b.seated
		}
	}
	return voters
}

// Amended says that the log has carried out an officials' order.
func (l *Line) Amended(order *record.Order) {
	if order.Extend != nil {
		// A close that was proposed for the old time will change nothing.
		for lane := range l.office.LanesOf(order.Extend.Referendum).All() {
			l.hours.closing &^= federation.Lane(lane)
			l.hours.cutOff &^= federation.Lane(lane)
		}
	}
	l.keepHours(l.now())
	l.sweep(l.now())
	l.stale = true
}

// Closed says that the log has closed a lane. Only now are its voters refused, since
// another leader might have served them.
func (l *Line) Closed() {
	l.sweep(l.now())
	l.stale = true
}
