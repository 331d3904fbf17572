package simulation_test

// This file has voters who go of their own accord, and whom the office may take for those of an outage.

import (
	"testing"
	"time"
)

func TestALineThatLeavesDuringARestartShowsNoOutage(t *testing.T) {
	t.Parallel()
	e := newEvening(t, 1, setting{Questions: 1, Day: 20 * sec, Overtime: 2 * time.Minute})
	people := e.add(10, e.Day-9*sec, e.Day-8*sec)
	e.After(e.Day-3*sec, func() {
		e.outages = append(e.outages, outage{from: e.Now(), to: e.Now() + 2*sec})
		for _, start := range e.fail("restart") {
			e.After(2*sec, start)
		}
		for _, p := range people[2:] {
			p.quits = true
			p.Quit()
		}
	})
	e.expectNoBreach()
}
