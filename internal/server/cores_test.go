package server

import (
	"testing"
	"time"

	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

func TestCoresAreCountedOnlyOverARecentWindow(t *testing.T) {
	now, idleCores := time.Duration(0), 3.0
	m := coreMeter{now: func() time.Duration { return now }, read: func() spent {
		return spent{idleCores * now.Seconds(), now.Seconds() / 2, now.Seconds() / 4}
	}}
	known := replica.Cores{Idle: 3, Used: 0.5, InTurns: 0.25}
	for i, step := range []struct {
		after time.Duration
		want  replica.Cores
	}{
		{time.Minute, replica.Cores{}},
		{timing.CoreWindow, known},
		{timing.CoreWindow / 2, known},
		{time.Minute, replica.Cores{}},
		{2 * timing.CoreWindow, known},
	} {
		if now += step.after; m.cores() != step.want {
			t.Errorf("reading %d is %+v", i, m.cores())
		}
	}
	idleCores = 0 // as where the kernel does not say
	for range 2 {
		now += timing.CoreWindow
		m.cores()
	}
	if m.cores() != (replica.Cores{}) {
		t.Errorf("without the kernel's accounts it says %+v", m.cores())
	}
}
