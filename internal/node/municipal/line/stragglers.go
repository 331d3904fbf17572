package line

import (
	"maps"
	"slices"
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// This file weighs the word of punctual voters who get in only after last call, and say that they were kept out.
// Behind a narrow link they come in a steady trickle, so there is no lull, and nobody goes missing.
// They count as the missing do: a few have the seal marked, and too many to feign are trouble that is made up.
// If the office has lost time over their last call, one who comes by the closing time is enough for a doubt,
// since its own trouble can hide that a few went missing. That ends as their absence would: once enough others have got through.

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
	case ahead != 0 && l.lostTimeOverLastCall(l.inTime(v)) && l.troubleMayHideOutage():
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

// outweighsUnnamed is how many voters make up for the most who can be missing unknown to the next leader.
const outweighsUnnamed = outweighs * (fewestMissed - 1)

// noteUnhindered notes the first who get through after the office's last trouble, but for newcomers who say that they were kept out.
func (l *Line) noteUnhindered(v *voter) {
	if !l.nearsLastCall(v.lanes) || l.office.IsTestCode(v.index) {
		return
	}
	keptOut := l.seen.Bit(v.index) == 0 && l.keptOutFor(v) >= shutOut
	if first := l.firstUnhindered(); !keptOut && len(first) < outweighsUnnamed {
		first[v.index] = l.Host.Now()
	}
}

func (l *Line) firstUnhindered() map[int]time.Duration {
	ended := l.lost.ended()
	maps.DeleteFunc(l.blackout.unhindered, func(_ int, at time.Duration) bool { return at < ended })
	return l.blackout.unhindered
}

// troubleMayHideOutage reports whether voters can still be on their way back from one that lasted until those had come.
func (l *Line) troubleMayHideOutage() bool {
	came := slices.Collect(maps.Values(l.firstUnhindered()))
	return len(came) < outweighsUnnamed || l.Host.Now() < l.lost.backFrom(door.Trouble{Began: l.lost.ended(), Ended: slices.Max(came)}, 0)
}
