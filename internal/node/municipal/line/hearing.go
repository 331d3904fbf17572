package line

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
)

// This file keeps one invariant. A voter's word for when it began gets it in only until the closing time,
// or until the office has heard everyone who began by last call, if that is later. Pulses in the log carry that
// over to the next leader. An office without trouble logs one for each last call.

// A hearing is how far that has come.
type hearing struct {
	at      time.Time        // everyone has been heard in the lanes whose heardBy is no later
	settled federation.Lanes // those of them in which nobody was owed a ballot at the last look
	lookAt  time.Duration    // when the next look is due

	logged   ballotbox.Pulse // as last proposed
	loggedAt time.Duration
}

// inherit goes on from the log's last pulse. No clock's leap can make that cost more than the longest way back.
func (l *Line) inherit() {
	p, g := l.Box.Pulse(), &l.ledger
	l.hearing = hearing{at: p.Heard, settled: l.heardAt(p.Heard), logged: p}
	longest := l.Host.Now() + timing.WayBack(timing.MostBackOff, g.breadth)
	until := func(t time.Time) time.Duration { return min(l.steadyOf(latest(t, l.now())), longest) }
	g.owedBefore, g.knownBefore, g.doubtedBefore = until(p.Owed), until(p.Known), until(p.Doubted)
	l.inheritMissing(p.Missed, stopped)
	if l.Outside != nil {
		l.troubles.silent, l.troubles.unjudged = p.Silent, !p.Silent.IsZero()
	}
}

// heardBy returns when everyone in a lane can have been heard, at the earliest.
func (l *Line) heardBy(lane int) time.Time {
	return l.lastCall(lane).Add(min(timing.Hearing, l.manifest.Mixing.LastCall))
}

// heardAt returns the open lanes for which that is no later than some time.
func (l *Line) heardAt(at time.Time) federation.Lanes {
	open := l.office.Lanes() &^ l.Box.Closed()
	return open &^ l.calledBy(at.Add(time.Nanosecond-min(timing.Hearing, l.manifest.Mixing.LastCall)), open)
}

// heard returns the open lanes in which everyone has been heard, whoever is to blame for a silence of the outside.
func (l *Line) heard() federation.Lanes {
	if l.hearing.at.IsZero() {
		return 0
	}
	return l.heardAt(earliest(l.hearing.at, l.troubles.silent))
}

// barred returns the lanes in which a voter's word is taken no more.
func (l *Line) barred() federation.Lanes { return l.hours.overdue & l.heard() }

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
		pastDoors, isDue := l.pastDoors(lastCall, now), l.reached(by, now)
		// A silence that began after that time would take no hearing back, so it must be judged first.
		if pastDoors && isDue && l.Host.Now() >= l.ledger.due(l.steadyOf(lastCall), timing.SlowLine) && l.troubles.silent.Before(by) {
			h.at, h.lookAt = latest(h.at, by), 0
		}
	}
	h.settled &= l.heardAt(h.at)
	if l.Host.Now() >= h.lookAt {
		h.lookAt = l.Host.Now() + timing.Pulse
		for lane := range (l.heardAt(h.at) &^ h.settled).All() {
			if !l.busy(lane) {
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

// pulse returns what the next leader would need to know now.
func (l *Line) pulse() ballotbox.Pulse {
	h, g, m := &l.hearing, &l.ledger, &l.blackout.missing
	p := ballotbox.Pulse{
		Heard: h.at, Silent: l.troubles.silent, Owed: h.logged.Owed, Known: h.logged.Known, Doubted: l.timeOf(g.doubtedUntil(0)),
	}
	for lane := range (l.heardAt(h.at) &^ h.settled).All() {
		p.Heard = earliest(p.Heard, l.heardBy(lane).Add(-time.Millisecond))
	}
	if g.owed.Began < g.owed.Ended { // the doors tell each leader of theirs, and of an election
		p.Owed = latest(p.Owed, l.timeOf(g.backFrom(g.owed, 0)))
	}
	if g.known.Began < g.known.Ended {
		p.Known = latest(p.Known, l.timeOf(g.backFrom(g.known, 0)))
	}
	if m.certain && h.logged.Missed != nil && len(h.logged.Missed) >= min(m.cutOff, tooManyToFeign) {
		p.Missed = h.logged.Missed
	} else if m.certain {
		p.Missed = sample(slices.Collect(maps.Keys(m.lost)))
	}
	return p
}

// logPulse proposes a pulse if it has news. While trouble near a last call goes on, there is one in every timing.QueuedEvery.
func (l *Line) logPulse(now time.Time) {
	h, p, open := &l.hearing, l.pulse(), l.office.Lanes()&^(l.Box.Closed()|l.hours.closing)
	if open == 0 {
		return
	}
	isLater := func(until, logged time.Time) bool {
		return until.Sub(latest(logged, now)) > timing.Pulse && open&^h.settled != 0 && until.After(l.firstLastCall(open&^h.settled))
	}
	lostMore := isLater(p.Owed, h.logged.Owed) || isLater(p.Doubted, h.logged.Doubted)
	differ := func(a, b time.Time) bool { return !a.Equal(b) && (l.heardAt(a)^l.heardAt(b))&open != 0 }
	changed := differ(p.Heard, h.logged.Heard) || !p.Silent.Equal(h.logged.Silent) || len(p.Missed) != len(h.logged.Missed)
	if !changed && (!lostMore || l.Host.Now()-h.loggedAt < timing.QueuedEvery) {
		return
	}
	if l.Log.Propose(p.Entry()) == nil {
		h.logged, h.loggedAt = p, l.Host.Now()
	}
}
