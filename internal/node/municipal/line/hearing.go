package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
)

// This file keeps one invariant. A voter's word for when it began gets it in only until the closing time,
// or until the office has heard everyone who began by last call, if that is later. Its own trouble suspends a hearing: see recovery.go.

// A hearing is how far that has come.
type hearing struct {
	at      time.Time        // everyone has been heard in the lanes whose heardBy is no later
	settled federation.Lanes // those of them in which nobody was owed a ballot at the last look
	lookAt  time.Duration    // when the next look is due

	cutShort federation.Lanes // a voter's word has been refused in these, or an earlier leader still doubted them

	logged   ballotbox.Pulse // as last proposed
	loggedAt time.Duration
}

// heardBy returns when everyone in a lane can have been heard, at the earliest.
func (l *Line) heardBy(lane int) time.Time {
	return l.lastCall(lane).Add(min(timing.Hearing, l.manifest.Mixing.LastCall))
}

// due returns when a lane has made up its lost time for voters with some round trip.
func (l *Line) due(lane int, roundTrip time.Duration) time.Duration {
	return l.lost.due(l.steadyOf(l.lastCall(lane)), l.steadyOf(l.Box.Closes(lane)), roundTrip)
}

// heardAt returns the open lanes for which that is no later than some time.
func (l *Line) heardAt(at time.Time) federation.Lanes {
	open := l.office.Lanes() &^ l.Box.Closed()
	return open &^ l.calledBy(at.Add(time.Nanosecond-min(timing.Hearing, l.manifest.Mixing.LastCall)), open)
}

// heard returns the open lanes in which everyone has been heard. Nobody has while the outside is silent, whoever is to blame.
func (l *Line) heard() federation.Lanes {
	if l.hearing.at.IsZero() || !l.troubles.silent.IsZero() {
		return 0
	}
	return l.heardAt(l.hearing.at) &^ l.recovering()
}

// barred returns the lanes in which a voter's word is taken no more.
func (l *Line) barred() federation.Lanes {
	if l.hours.overdue == 0 { // as for nearly every join
		return 0
	}
	return l.hours.overdue & l.heard()
}

// unhear takes a hearing back, if an outage that has just come to light began before it was due.
func (l *Line) unhear(began time.Duration) {
	if h, at := &l.hearing, l.timeOf(began); at.Before(h.at) {
		h.at, h.settled = at, h.settled&l.heardAt(at)
	}
}

// hear moves on the lanes that are past their last call.
func (l *Line) hear(now time.Time) {
	h := &l.hearing
	for lane := range (l.hours.called &^ l.heardAt(h.at)).All() {
		lastCall, by := l.lastCall(lane), l.heardBy(lane)
		pastDoors, isDue := l.pastDoors(l.lastDial(lastCall), now), l.reached(by, now)
		if !pastDoors || !isDue {
			continue
		}
		madeUp := l.Host.Now() >= l.due(lane, timing.SlowLine)
		// A silence that began after that time would take no hearing back, so it must be judged first.
		if madeUp && l.troubles.silent.Before(by) {
			h.at, h.lookAt = latest(h.at, by), 0
			l.lost.overrule(l.steadyOf(lastCall), l.Host.Now())
		}
	}
	h.settled &= l.heardAt(h.at)
	if l.Host.Now() >= h.lookAt {
		h.lookAt = l.Host.Now() + timing.Pulse
		for lane := range (l.heardAt(h.at) &^ h.settled).All() {
			if !l.hasPunctual(lane) {
				h.settled |= federation.Lane(lane)
			}
		}
	}
	if l.hours.called&^h.settled|l.hours.overdue != 0 {
		l.wakeIn(timing.Tick) // which also shows at once if this process is held up
	}
}

// unsettle notes a voter who has come after the hearing. The next leader will not have met it, and must take its word.
func (l *Line) unsettle(v *voter) {
	h, owed := &l.hearing, l.owed(v)
	if h.settled&owed != 0 {
		h.settled, h.lookAt = h.settled&^owed, l.Host.Now()+timing.Pulse
	}
}
