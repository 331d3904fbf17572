package line

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/record"
)

// A standing is all that decides whether a lane closes, once its closing time has passed.
type standing struct {
	running bool // a run of it has no entry in the log yet
	calm    bool // whoever is trying to join has done so
	settled bool // that, and nobody else is expected
	enough  bool // those who are here and asked in time make a batch
	relay   bool // a relay has given keys
	stopped bool // the hard stop has come
}

// A decision is the reason why a lane stays open, or why it closes on whoever is left.
type decision uint8

const (
	awaitRun decision = iota
	awaitVoters
	awaitBatch

	tooFew
	noRelay
	hardStop
	uncounted // at the hard stop, before everyone could come back
)

func (d decision) closes() bool { return d >= tooFew }

// decide is the one place where a voter who asked in time loses a vote.
func (s standing) decide() decision {
	switch {
	case s.running:
		return awaitRun
	case !s.stopped && !s.settled:
		return awaitVoters
	case !s.stopped && s.enough:
		return awaitBatch
	case !s.calm:
		return uncounted
	case s.enough && !s.relay:
		return noRelay
	case s.enough:
		return hardStop
	}
	return tooFew
}

// close proposes the close of each lane that is past its closing time and has
// nobody left whom it could serve.
func (l *Line) close(now time.Time) {
	for lane := range (l.hours.overdue &^ l.hours.closing).All() {
		decision := l.standing(lane).decide()
		if !decision.closes() {
			continue
		}
		requests := l.unserved(lane)
		c := ballotbox.Close{
			Lane: lane, Closes: l.Box.Closes(lane), At: now, Requests: requests[:min(len(requests), ballotbox.MaxRequests)],
			Uncounted: decision == uncounted || len(requests) > ballotbox.MaxRequests,
		}
		if l.Log.Propose(c.Entry()) != nil {
			continue
		}
		l.hours.closing |= federation.Lane(lane)
		if decision == noRelay {
			l.hours.noRelay |= federation.Lane(lane)
		}
	}
}

func (l *Line) standing(lane int) standing {
	s := standing{
		running: slices.ContainsFunc(l.batches, func(b *batch) bool { return b.lanes.Has(lane) }),
		calm:    l.calm(), settled: l.hours.settled.Has(lane), relay: l.Runs.Ready(), stopped: l.hours.stopped.Has(lane),
	}
	if s.running {
		return s // without the cost of counting
	}
	if s.settled { // another lane's run may have sent voters back since the hours were kept
		awaited, _ := l.awaits()
		s.settled = !awaited.Has(lane)
	}
	here := map[int]bool{}
	for _, v := range l.stays {
		// Some may be following a run that will give them nothing.
		if l.owed(v, lane) && !l.unreliable(v) {
			here[v.index] = true
		}
		if len(here) == l.manifest.Mixing.Floor {
			s.enough = true
			break
		}
	}
	return s
}

// unserved returns a request of each voter who asked for a lane in time and has no token in
// it, and is here or may be on the way back. Their order is one that a simulation can replay.
func (l *Line) unserved(lane int) (requests []federation.Request) {
	for _, v := range l.stays {
		if l.owed(v, lane) {
			requests = append(requests, v.request)
		}
	}
	for _, v := range l.present { // one who has hung up in another lane's run is away only once that has ended
		if !l.connected(v) && l.owed(v, lane) {
			requests = append(requests, v.request)
		}
	}
	for _, a := range l.away {
		if l.Host.Now() <= a.until && l.owed(a.voter, lane) {
			requests = append(requests, a.request)
		}
	}
	slices.SortFunc(requests, func(a, b federation.Request) int {
		return cmp.Or(bytes.Compare(a.Credential[:], b.Credential[:]), bytes.Compare(a.Rest[:], b.Rest[:]))
	})
	return slices.Compact(requests) // a credential may keep two, since a door may have forged one
}

func (l *Line) owed(v *voter, lane int) bool {
	return l.inTime(v).Has(lane) && !l.Box.Spent(v.index).Has(lane) && l.Box.Entitled(v.index) && !l.Box.Cheated(v.index)
}

// Amended says that the log has carried out an officials' order.
func (l *Line) Amended(order *record.Order) {
	if order.Extend != nil {
		// A close that was proposed for the old time will change nothing.
		for lane := range l.office.LanesOf(order.Extend.Referendum).All() {
			l.hours.closing &^= federation.Lane(lane)
			l.hours.noRelay &^= federation.Lane(lane)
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
