package server

import (
	"sync/atomic"
	"time"
)

// leastNap is the shortest suspend that a steady clock takes note of.
const leastNap = 100 * time.Millisecond

// A steady clock never steps, and runs on while the machine is suspended. Go's own stands still
// then, so a replica would not know that it had been away.
type steady struct {
	started time.Time
	slept   atomic.Int64

	uptime func() time.Duration // with the suspends
	before time.Duration        // that, at the start
	lead   time.Duration        // how far the time of day had outrun Go's clock at the last look at it
}

func newSteady(uptime func() time.Duration) *steady {
	return &steady{started: time.Now(), uptime: uptime, before: uptime()}
}

func (s *steady) now() time.Duration { return time.Since(s.started) + time.Duration(s.slept.Load()) }

// look finds a suspend. Only one goroutine may call it at a time. It asks the kernel
// only if the time of day has leapt, which a clock that is set does too.
func (s *steady) look() {
	now := time.Now()
	s.seeLead(now.Round(0).Sub(s.started) - now.Sub(s.started))
}

func (s *steady) seeLead(lead time.Duration) {
	if (lead - s.lead).Abs() < leastNap {
		return
	}
	s.lead = lead
	if nap := s.uptime() - s.before - s.now(); nap >= leastNap {
		s.slept.Add(int64(nap))
	}
}
