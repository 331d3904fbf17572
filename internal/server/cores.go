package server

import (
	"time"

	"referendum/internal/base/self"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// A coreMeter reads the kernel's accounts only while somebody asks, since a machine may have a hundred replicas. It is used in turns.
type coreMeter struct {
	now  func() time.Duration
	read func() spent

	readAt time.Duration
	before spent
	last   replica.Cores
}

// spent is in seconds so far.
type spent struct{ idle, used, inTurns float64 }

func (t *turns) readSpent() spent {
	idle, disk, _ := self.MachineTicks().Unused()
	return spent{idle + disk, self.CPU().Seconds(), time.Duration(t.turnTimes.sum.Load()).Seconds()}
}

// cores returns the means over the last window. They are zero if nobody has asked for a few windows, or the kernel does not say.
func (m *coreMeter) cores() replica.Cores {
	if now := m.now(); now-m.readAt >= timing.CoreWindow {
		s, b := m.read(), m.before
		m.last = replica.Cores{}
		if window := (now - m.readAt).Seconds(); b.idle > 0 && window <= timing.IdlerFor.Seconds() {
			m.last = replica.Cores{Idle: max(s.idle-b.idle, 0) / window, Used: (s.used - b.used) / window, InTurns: (s.inTurns - b.inTurns) / window}
		}
		m.readAt, m.before = now, s
	}
	return m.last
}
