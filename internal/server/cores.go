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
	read func() (idle, used float64) // seconds so far

	readAt     time.Duration
	idle, used float64
	last       replica.Cores
}

func readCores() (idle, used float64) {
	idle, disk, _ := self.MachineTicks().Unused()
	return idle + disk, self.CPU().Seconds()
}

// cores returns the means over the last window. They are zero if nobody has asked for a few windows, or the kernel does not say.
func (m *coreMeter) cores() replica.Cores {
	if now := m.now(); now-m.readAt >= timing.CoreWindow {
		idle, used := m.read()
		m.last = replica.Cores{}
		if window := now - m.readAt; m.idle > 0 && window <= timing.IdlerFor {
			m.last = replica.Cores{Idle: max(idle-m.idle, 0) / window.Seconds(), Used: (used - m.used) / window.Seconds()}
		}
		m.readAt, m.idle, m.used = now, idle, used
	}
	return m.last
}
