package line

import (
	"maps"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// An absence is a voter who is not in the line, and may be on the way back to it until some time.
type absence struct {
	*voter
	until time.Duration
	faint bool // it has most likely gone, so only a run's entry waits for it
}

// miss remembers a voter who has gone with lanes left, so that a close counts it. One who only
// hung up in the queue is soon forgotten. Any other may have been told to stay away for long.
func (l *Line) miss(v *voter, hungUp bool) {
	now, expected := l.Host.Now(), 2*timing.LongWait
	if hungUp {
		expected = timing.WayBack(timing.Unnoticed, l.breadth())
	}
	if earlier := l.away[v.index]; v.lanes != 0 && (earlier.voter == nil || earlier.until < now || l.covers(v, earlier.voter)) {
		l.away[v.index] = absence{voter: v, until: now + expected}
	}
}

// covers reports whether a join is in time for all that another of its credential is.
func (l *Line) covers(v, other *voter) bool {
	return l.inTime(other)&^l.Box.Spent(v.index)&^l.inTime(v) == 0
}

// await keeps the final batch and the close waiting for a voter, for no longer than d.
func (l *Line) await(v *voter, d time.Duration) {
	l.awaited[v.index] = absence{voter: v, until: l.Host.Now() + d}
}

// welcomeBack ends the absence of a voter who is in the queue again.
func (l *Line) welcomeBack(v *voter) {
	delete(l.awaited, v.index)
	if earlier, found := l.away[v.index]; found && l.covers(v, earlier.voter) {
		delete(l.away, v.index)
	}
}

// awaits returns the lanes for which somebody is awaited, and those of them for which somebody is
// likely to come. It makes sure of a Flush when that changes.
func (l *Line) awaits() (lanes, likely federation.Lanes) {
	now, next := l.Host.Now(), never
	for index, a := range l.awaited {
		if now < a.until {
			wanted := l.inTime(a.voter) &^ l.Box.Spent(index)
			if lanes, next = lanes|wanted, min(next, a.until); !a.faint {
				likely |= wanted
			}
		}
	}
	if lanes != 0 {
		l.wakeIn(next - now)
	}
	return lanes, likely
}

// forgetAbsent lets go of those who are not coming back.
func (l *Line) forgetAbsent() {
	over := func(_ int, a absence) bool { return a.until < l.Host.Now() }
	maps.DeleteFunc(l.away, over)
	maps.DeleteFunc(l.awaited, over)
}
