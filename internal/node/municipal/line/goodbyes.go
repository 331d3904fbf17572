package line

import (
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/shutting"
	"referendum/internal/timing"
)

// This file gets overdue goodbyes into a pulse. Where nobody waits in line, they are the first sign that the voters' network has
// failed. A door takes seconds more to find that packets have stopped, and the leader may fail meanwhile.
//
// A leader that is cut off itself misses goodbyes too. So one counts as overdue only if another door has been heard since it was due.

// goodbyes is what a leader needs for that. Its times are on the host's clock.
type goodbyes struct {
	answered  map[*voter]bool // all in that state. They are few, however long the line is
	heardDoor time.Duration   // when another door last sent a note
	lookAt    time.Duration   // when they are next counted
	asking    bool            // the other doors have been asked for a note, and a pulse is to follow the first
}

// lingers reports whether a connected voter has had the time to leave with its answers. Either it stays for a floor, or they have not arrived.
func (l *Line) lingers(v *voter) bool {
	if v.heldIn != 0 {
		return v.state == answered && l.Host.Now()-v.answeredAt >= v.leaving()
	}
	return l.owesGoodbye(v, l.goodbyes.heardDoor)
}

// owesGoodbye reports whether one was due by some time. At another door it shows nothing, since the link to that door may have failed.
func (l *Line) owesGoodbye(v *voter, by time.Duration) bool {
	return v.state == answered && v.heldIn == 0 && v.door == l.Signer.ID().Replica && v.answeredAt+v.leaving() <= by
}

// watchGoodbyes asks the other doors for a note, if enough goodbyes to raise a doubt have become due since the last.
func (l *Line) watchGoodbyes() {
	g, now := &l.goodbyes, l.Host.Now()
	if len(l.stays) < fewestStopped {
		return
	}
	if now >= g.lookAt {
		g.lookAt = now + timing.Tick
		due := 0
		for v := range g.answered {
			if l.owesGoodbye(v, now) && !l.lingers(v) {
				due++
			}
		}
		if due >= fewestStopped && float64(due) >= oneNetwork*float64(len(l.stays)) {
			g.asking = true
			l.tellDoors(door.Note{Kind: door.Report})
		}
	}
	l.wakeIn(g.lookAt - now)
}

// noteDoor notes that a door has sent a note.
func (l *Line) noteDoor(from int) {
	g := &l.goodbyes
	if from == l.Signer.ID().Replica {
		return
	}
	if g.heardDoor = l.Host.Now(); g.asking {
		g.asking, l.evening.loggedAt, l.stale = false, shutting.LongAgo, true
	}
}
