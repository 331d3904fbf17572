package line

import (
	"maps"
	"slices"
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
)

// This file carries the hearing and the lost time over to the next leader, in pulses.
// An office without trouble logs one for each last call, and up to one a second while it has a line near that.

// inherit goes on from the log's last pulse. No clock's leap can make that cost more than the longest way back.
func (l *Line) inherit() {
	p, g := l.Box.Pulse(), &l.lost
	l.hearing = hearing{at: p.Heard, settled: l.heardAt(p.Heard), cutShort: p.CutShort, logged: p}
	longest := l.Host.Now() + timing.WayBack(timing.MostBackOff, g.breadth)
	until := func(t time.Time) time.Duration { return min(l.steadyOf(latest(t, l.now())), longest) }
	g.owedBefore, g.knownBefore, g.doubtedBefore = until(p.Owed), until(p.Known), until(p.Doubted)
	l.blackout.logged = p.Expected
	if l.hearing.settled != 0 {
		l.blackout.spoke = l.Host.Now() // so its first lull takes no hearing back
	}
	l.inheritMissing(p.Missed, loss{ending: stopped, company: len(p.Missed)})
	if l.Outside != nil {
		l.troubles.silent, l.troubles.unjudged = p.Silent, !p.Silent.IsZero()
	}
}

// pulse returns what the next leader would need to know now.
func (l *Line) pulse() ballotbox.Pulse {
	h, g, m := &l.hearing, &l.lost, &l.blackout.missing
	p := ballotbox.Pulse{
		Heard: h.at, Silent: l.troubles.silent, Owed: h.logged.Owed, Known: h.logged.Known, Doubted: l.timeOf(g.doubtedUntil(0)),
		CutShort: l.heardInDoubt(), Expected: l.blackout.named,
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
		p.Missed = sample(slices.DeleteFunc(slices.Collect(maps.Keys(m.lost)), func(index int) bool { return m.lost[index].served }))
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
	heardOthers := !p.Heard.Equal(h.logged.Heard) && (l.heardAt(p.Heard)^l.heardAt(h.logged.Heard))&open != 0
	signsChanged := !p.Silent.Equal(h.logged.Silent) || len(p.Missed) != len(h.logged.Missed) || (p.CutShort^h.logged.CutShort)&open != 0
	lossIsDue := lostMore && l.Host.Now()-h.loggedAt >= timing.QueuedEvery
	propose := l.Log.Propose
	if !heardOthers && !signsChanged && !lossIsDue {
		if slices.Equal(p.Expected, h.logged.Expected) {
			return
		}
		propose = l.Log.ProposeUnhurried
	}
	if propose(p.Entry()) == nil {
		h.logged, h.loggedAt = p, l.Host.Now()
	}
}
