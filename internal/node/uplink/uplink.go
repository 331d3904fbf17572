// Package uplink tells the parts of a replica whether the office's line to the others is full.
//
// A link leaves out a message whose last copy is on its way. It cannot tell that a question to another
// replica, or from another, is a repeat too. So whoever would turn elsewhere asks [Line.Excuses] first.
package uplink

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
)

const (
	// busyFor outlasts the gaps between the signs of a line that is losing packets.
	busyFor = timing.LinkPatience * timing.LinkPulse
	// othersShare is the time that a question may spend behind the office's other traffic.
	othersShare = timing.SlowLinkPatience * timing.LinkPulse
)

// A Line is what one replica knows of the line that its office shares. Its methods run in host turns.
type Line struct {
	host     host.Host
	self     federation.ReplicaID
	replicas int

	signed   bool
	signedAt time.Duration // the last sign
	tellAt   time.Duration // when its colleagues may be told again

	movedAt time.Duration // when the office last got a step further

	spent, spentAt time.Duration // see [Line.Spent]; and when that last grew
}

// New returns the line of a replica, which is not busy.
func New(h host.Host, m *federation.Manifest, self federation.ReplicaID) *Line {
	return &Line{host: h, self: self, replicas: len(m.Offices[self.Office].Replicas)}
}

// Slow takes a message of host.KindSlow, from a link or from a colleague.
func (l *Line) Slow(from federation.ReplicaID) {
	now := l.host.Now()
	l.signed, l.signedAt = true, now
	if from.Office == l.self.Office {
		return
	}
	l.spent, l.spentAt = l.spent+min(now-l.spentAt, timing.SlowMessage), now
	if now < l.tellAt {
		return
	}
	l.tellAt = now + timing.LinkPulse
	for replica := range l.replicas {
		if replica != l.self.Replica {
			l.host.Send(federation.ReplicaID{Office: l.self.Office, Replica: replica}, host.KindSlow, nil)
		}
	}
}

// IsBusy reports whether a long message of any of the office's replicas is slowly getting through.
func (l *Line) IsBusy() bool { return l.signed && l.host.Now() < l.signedAt+busyFor }

// HasRoom reports whether the signs have paused. That is so well before the line stops being busy, and followers step in.
func (l *Line) HasRoom() bool { return !l.signed || l.host.Now() >= l.signedAt+timing.SlowFor }

// Moved says that the office has got a step further, which no liar can pretend. Other matters may have been waiting behind that.
func (l *Line) Moved() { l.movedAt = l.host.Now() }

// Spent returns for how long in all this replica's own long messages have been slowly getting through.
func (l *Line) Spent() time.Duration { return l.spent }

// Excuses reports whether a matter that began at some time, and takes so many bytes, may still be under way.
// Anybody can pretend to be slow, and gains no more than the slowest line would need.
func (l *Line) Excuses(began time.Duration, bytes int) bool {
	return l.IsBusy() && l.host.Now() < max(began, l.movedAt)+othersShare+time.Duration(bytes)*(time.Second/timing.SlowestLine)
}
