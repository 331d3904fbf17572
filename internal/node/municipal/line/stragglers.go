package line

import (
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// This file weighs the word of punctual voters who get in only after last call, and say that they were kept out.
// Behind a narrow link they come in a steady trickle, so there is no lull, and nobody goes missing.
// They count as the missing do: a few have the seal marked, and too many to feign are trouble that is made up.
// If the office has lost time over their last call, one who comes by the closing time is enough for a doubt,
// since its own trouble can hide every other sign.

// stragglers are such voters, each of whom came before those behind the last could be back.
type stragglers struct {
	keptOut door.Trouble
	count   int
}

// noteStraggler counts a newcomer, if it is one. Dead doors explain a short wait.
func (l *Line) noteStraggler(v *voter) {
	s, now, waited := &l.stragglers, l.Host.Now(), l.keptOutFor(v)
	if l.inTime(v)&l.hours.called&^l.barred() == 0 || waited < timing.WayBack(0, l.lost.breadth) || l.office.IsTestCode(v.index) {
		return
	}
	if !l.straggling(now) {
		if !l.calm() || now < l.lost.doubtedUntil(0) {
			return // trouble that is being made up explains the wait
		}
		*s = stragglers{keptOut: door.Trouble{Began: now}}
	}
	s.keptOut = door.Trouble{Began: min(s.keptOut.Began, now-waited), Ended: now}
	ahead := l.inTime(v) & l.hours.called &^ l.hours.overdue
	switch s.count++; {
	case s.count >= tooManyToFeign:
		l.lost.oweOnWord(s.keptOut.Began, now)
	case ahead != 0 && l.lostTimeOverLastCall(l.inTime(v)):
		l.lost.doubt(s.keptOut.Began, now)
	default:
		return
	}
	l.unhear(s.keptOut.Began)
}

// straggling reports whether others may be on their way behind them.
func (l *Line) straggling(now time.Duration) bool {
	return l.stragglers.count > 0 && now < l.stragglers.keptOut.Over(l.lost.breadth)
}
