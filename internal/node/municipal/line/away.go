package line

import (
	"maps"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// An absence is a voter who is not in the line, and may be on the way back to it until some time.
type absence struct {
	*voter
	until     time.Duration
	restarted bool // it was told to join again, through no fault of its own

	asked  time.Duration // when its door was asked for a sign of life, or zero
	sooner time.Duration // what until becomes if that comes promptly
}

// await keeps the final batch and the close waiting for a voter, for no longer than d or its reload.
func (l *Line) await(v *voter, d time.Duration) {
	l.awaited[v.index] = absence{voter: v, until: max(l.Host.Now()+d, v.reloadBy)}
}

// awaitRejoin is await for one who has been told to join again. It also gets its time for an answer.
func (l *Line) awaitRejoin(v *voter, d time.Duration) {
	l.awaited[v.index] = absence{voter: v, until: l.Host.Now() + v.pace.Allowed() + d, restarted: true}
}

// doubtDoor prolongs the wait for a voter whose door may be cut off, unless that door answers. Such
// a door goes on beating, so the voter's way back begins only when it lets go.
func (l *Line) doubtDoor(v *voter) {
	a, now := l.awaited[v.index], l.Host.Now()
	a.asked, a.sooner = now, a.until
	a.until = max(a.until, now+timing.Unheard+timing.Reach+timing.Detour(v.pace.RoundTrip))
	l.awaited[v.index] = a
	l.Outbox.Add(v.door, door.Note{Kind: door.Report})
}

// trustDoor takes that answer. One that is late may come from a door that has just let its voters go.
func (l *Line) trustDoor(at int) {
	for index, a := range l.awaited {
		if a.door == at && a.asked != 0 && l.Host.Now()-a.asked < timing.Slow {
			a.asked, a.until = 0, a.sooner
			l.awaited[index] = a
		}
	}
}

// awaits returns the lanes for which somebody is awaited. It makes sure of a Flush when that changes.
func (l *Line) awaits() (lanes federation.Lanes) {
	now, next := l.Host.Now(), never
	for index, a := range l.awaited {
		if now < a.until {
			lanes, next = lanes|l.inTime(a.voter)&^(l.Box.Spent(index)|l.Box.Held(index)), min(next, a.until)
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
