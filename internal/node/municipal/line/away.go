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
	until     time.Duration
	restarted bool // it was told to join again, through no fault of its own
}

// await keeps the final batch and the close waiting for a voter, for no longer than d or its reload.
func (l *Line) await(v *voter, d time.Duration) {
	l.awaited[v.index] = absence{voter: v, until: max(l.Host.Now()+d, v.reloadBy)}
}

// awaitRejoin is await for one who has been told to join again. It may have every ballot to make anew.
func (l *Line) awaitRejoin(v *voter) {
	l.awaited[v.index] = absence{v, l.Host.Now() + v.pace.Allowed() + timing.Slowest, true}
}

// awaits returns the lanes for which somebody is awaited. It makes sure of a Flush when that changes.
func (l *Line) awaits() (lanes federation.Lanes) {
	now, next := l.Host.Now(), never
	for index, a := range l.awaited {
		if now < a.until {
			lanes, next = lanes|l.inTime(a.voter)&^l.Box.Spent(index), min(next, a.until)
		}
	}
	if lanes != 0 {
		l.wakeIn(next - now)
	}
	return lanes | l.awaitsHousemate()
}

// forgetAbsent lets go of those who are not coming back.
func (l *Line) forgetAbsent() {
	maps.DeleteFunc(l.awaited, func(_ int, a absence) bool { return a.until < l.Host.Now() })
}
