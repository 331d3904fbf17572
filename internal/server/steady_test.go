package server

import (
	"testing"
	"time"
)

func TestTheSteadyClockCountsASuspendAndNoStepOfTheTimeOfDay(t *testing.T) {
	began, slept := time.Now(), time.Duration(0)
	s := newSteady(func() time.Duration { return time.Since(began) + slept })
	for _, c := range []struct{ lead, slept time.Duration }{{time.Hour, 0}, {3 * time.Hour, 2 * time.Hour}, {0, 2 * time.Hour}, {time.Hour, 3 * time.Hour}} {
		slept = c.slept
		if s.seeLead(c.lead); s.now().Round(time.Hour) != c.slept {
			t.Errorf("with the time of day %v ahead and %v asleep, the clock reads %v", c.lead, c.slept, s.now())
		}
	}
}
