package line

import (
	"time"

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
}

// noteStraggler counts a newcomer, if it is one. Dead doors explain a short wait.
func (l *Line) noteStraggler(v *voter) {
	s, now, waited := &l.stragglers, l.Host.Now(), l.keptOutFor(v)
	if l.inTime(v)&l.hours.called&^l.barred() == 0 || waited < timing.WayBack(0, l.breadth) || l.office.IsTestCode(v.index) {
		return
	}
	if !l.straggling(now) {
		if !l.calm() || now < l.backFrom(l.last(shutting.Reported, shutting.Full)) {
			return // trouble that is being made up explains the wait
		}
		*s = stragglers{keptOut: shutting.Interruption{From: now}}
	}
	s.keptOut = shutting.Interruption{From: min(s.keptOut.From, now-waited), To: now}
	ahead := l.inTime(v) & l.hours.called &^ l.hours.overdue
	switch s.count++; {
	case s.count >= tooManyToFeign:
		l.interrupt("stragglers tell of a wait", shutting.CutOff, s.keptOut.From)
	case ahead != 0 && l.hadOutageSince(l.firstLastCall(l.inTime(v))):
		l.interrupt("stragglers tell of a wait", shutting.Reported, s.keptOut.From)
	}
}

// hasStragglers reports whether they are enough to have a seal say that others may be on their way.
func (l *Line) hasStragglers() bool {
	return l.stragglers.count >= fewestMissed && l.straggling(l.Host.Now())
}

// straggling reports whether others may be on their way behind them.
func (l *Line) straggling(now time.Duration) bool {
	return l.stragglers.count > 0 && now < l.stragglers.keptOut.Back(l.breadth)
}

// hadStragglerSince reports whether a voter on a slow line may have been on her way behind them at some time, or since.
func (l *Line) hadStragglerSince(t time.Time) bool {
	return l.straggling(l.steadyOf(t) - timing.Detour(timing.SlowLine))
}
