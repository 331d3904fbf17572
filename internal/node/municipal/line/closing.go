package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
	"referendum/record"
)

// A standing is all that decides whether a lane closes, once its closing time has passed.
type standing struct {
	running bool // a run or lodgement of it has no entry in the log yet
	calm    bool // the office knows of everyone who asked in time
	settled bool // whoever is trying to join has done so, and nobody else is expected
	enough  bool // those who are here and asked in time make a batch, or can lodge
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

// longList is the length of a close after which a turn ends, or many would outlast the followers' patience.
const longList = 1000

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
			Uncounted: decision == uncounted || len(requests) > ballotbox.MaxRequests, NoRelay: decision == noRelay,
		}
		if l.Log.Propose(c.Entry()) != nil {
			continue
		}
		if l.hours.closing |= federation.Lane(lane); len(requests) > longList {
			l.wakeIn(timing.Soon)
			return
		}
	}
}

func (l *Line) standing(lane int) standing {
	s := standing{
		running: slices.ContainsFunc(l.batches, func(b *batch) bool { return b.lanes.Has(lane) }),
		calm:    l.counted(lane), settled: (l.hours.settled & l.heard()).Has(lane), relay: l.Runs.Ready(), stopped: l.hours.stopped.Has(lane),
	}
	if l.manifest.Mixing.Lodging {
		s.running, s.relay = s.running || l.isLodging(lane), true // a lodgement needs no relay
	}
	if s.running {
		return s // without the cost of counting
	}
	if s.settled { // another lane's run may have sent voters back since the hours were kept
		s.settled = !l.awaits().Has(lane) && l.outsideHeardSince(l.heardBy(lane))
	}
	here := map[int]bool{}
	for _, v := range l.stays {
		// Some may be following a run that will give them nothing.
		if l.owed(v, lane) && !l.unreliable(v) {
			here[v.index] = true
		}
		if len(here) == l.fewestServed() {
			s.enough = true
			break
		}
	}
	s.settled = s.settled && (s.enough || !l.batchIsComing(lane, here))
	return s
}

// counted reports whether the office knows of everyone who asked for a lane in time.
func (l *Line) counted(lane int) bool {
	if !l.manifest.TakesVoters() {
		return false // no client even asks under an earlier release's manifest
	}
	return !l.rumourHolds(lane) && (l.heard().Has(lane) && !l.silentSince(l.heardBy(lane)) || l.madeUp() && !l.addedDoorsTurnAway(l.lastCall(lane)))
}

// batchIsComing reports whether those whose connections have just broken would make a batch with those who are here.
func (l *Line) batchIsComing(lane int, here map[int]bool) bool {
	voters, now := len(here), l.Host.Now()
	for index, claims := range l.ledger.claims {
		if !here[index] && slices.ContainsFunc(claims, func(c claim) bool { return now < c.lost && l.due(index, c).Has(lane) }) {
			voters++
		}
	}
	return voters >= l.fewestServed()
}

// fewestServed returns how many voters it takes for any of them to be served.
func (l *Line) fewestServed() int {
	if l.manifest.Mixing.Lodging {
		return 1
	}
	return l.manifest.Mixing.Floor
}

func (l *Line) owed(v *voter, lane int) bool {
	return (l.inTime(v) & l.ledger.met[v.index]).Has(lane) && !l.Box.Settled(v.index).Has(lane) && l.Box.Entitled(v.index) && !l.Box.Cheated(v.index)
}

// Amended says that the log has carried out an officials' order.
func (l *Line) Amended(order *record.Order) {
	if order.Extend != nil {
		lanes := l.office.LanesOf(order.Extend.Referendum)
		l.hours.calls = l.sharedCalls()
		l.hours.closing &^= lanes // a close that was proposed for the old time will change nothing
		for _, v := range l.stays {
			v.reopened |= lanes & l.hours.overdue &^ (v.lanes | l.Box.Settled(v.index))
		}
	}
	l.hours.amended, l.stale = true, true
}

// amend has the line obey the orders of a turn. Whoever may have been refused a lane that is
// open again is told to join again, and so asks for it once more.
func (l *Line) amend(now time.Time) {
	if l.hours.amended {
		l.hours.amended = false
		l.restart(slices.DeleteFunc(l.queue.all(), func(v *voter) bool { return v.reopened == 0 }))
		l.sweep(now)
		l.wakeHeld()
	}
}

// Closed says that the log has closed a lane. Only now are its voters refused, since
// another leader might have served them.
func (l *Line) Closed() {
	l.sweep(l.now())
	l.wakeHeld()
	l.stale = true
}
