package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/shutting"
	"referendum/internal/timing"
)

// This file weighs the word of punctual voters who get in only after last call, and say that they were kept out.
// Behind a narrow link they come in a steady trickle, so there is no lull, and nobody goes missing.
// They count as the missing do: a few have the seal marked, and too many to feign are trouble that is made up.
// If the office has had an outage since their last call, one who comes by the closing time is enough for a report,
// since its own trouble can hide every other sign.

// stragglers are such voters, each of whom came before those behind the last could be back.
type stragglers struct {
	keptOut shutting.Interruption
	count   int
	atOther [federation.MaxServers]int // how many of them came by each door but the leader's own
	// explained says that a report accounts for their wait, so that they show nothing for now.
	explained bool
}

// noteStraggler counts a newcomer, if it is one. Dead doors explain a short wait.
func (l *Line) noteStraggler(v *voter) {
	s, now, waited := &l.stragglers, l.Host.Now(), l.keptOutFor(v)
	if l.inTime(v)&l.hours.called&^l.barred() == 0 || waited < timing.WayBack(0, l.breadth) || l.office.IsTestCode(v.index) {
		return
	}
	if !l.straggling(now) || s.explained {
		if !l.calm() || now < l.backFrom(l.last(shutting.Full)) {
			return // trouble that is being made up explains the wait
		}
		isReported := now < l.backFrom(l.last(shutting.Reported))
		if !isReported || !l.straggling(now) {
			*s = stragglers{keptOut: shutting.Interruption{From: now}}
		}
		// So does a report, unless it has run into its limit. The doors would then shut on those behind them.
		verdict := l.verdict(l.firstLastCall(l.inTime(v) &^ l.barred()))
		s.explained = isReported && verdict.MadeUp <= verdict.Shuts
	}
	s.keptOut = shutting.Interruption{From: min(s.keptOut.From, now-waited), To: now}
	if v.door != l.Signer.ID().Replica {
		s.atOther[v.door]++
	}
	ahead := l.inTime(v) & l.hours.called &^ l.hours.overdue
	switch s.count++; {
	case s.explained:
	case s.count >= tooManyToFeign:
		l.interrupt(toldOfAWait, shutting.CutOff, s.keptOut.From)
	case ahead != 0 && l.hadOutageSince(l.firstLastCall(l.inTime(v))):
		l.interrupt(toldOfAWait, shutting.Reported, s.keptOut.From)
	case s.count >= fewestMissed && l.firm(ahead) != 0: // so that they can waive the deadline, at the next leader too
		l.enterIn(&l.evening.faint, toldOfAWait, shutting.Interruption{Cause: shutting.Reported, From: s.keptOut.From, To: now})
	}
}

const toldOfAWait sign = "stragglers tell of a wait"

// hasStragglers reports whether they are enough to have a seal say that others may be on their way.
func (l *Line) hasStragglers() bool {
	return l.stragglers.count >= fewestMissed && !l.stragglers.explained && l.straggling(l.Host.Now())
}

// straggling reports whether others may be on their way behind them.
func (l *Line) straggling(now time.Duration) bool {
	return l.stragglers.count > 0 && now < l.stragglers.keptOut.Back(l.breadth)
}

// stragglersAreSure reports whether they are still coming, and are so many that no few voters and no one door can have feigned them.
func (l *Line) stragglersAreSure() bool {
	s := &l.stragglers
	return s.count-slices.Max(s.atOther[:]) >= tooManyToFeign && l.hasStragglers()
}
