package simulation_test

import "testing"

// Each has dialled all three replicas, and hangs up on two of them once it is held.
func TestTheSpareDialsOfSlowVotersShowNoOutage(t *testing.T) {
	t.Parallel()
	e := newEvening(t, 1, setting{Questions: 1, Day: 20 * sec, Overtime: 120 * sec})
	for _, p := range e.add(5, e.Day-9*sec, e.Day-8*sec) {
		p.RoundTrip = sec
	}
	e.expectNoBreach()
}
