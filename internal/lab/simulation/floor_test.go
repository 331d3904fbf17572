package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/known"
)

// This file has the voters whom the floor strands. Fewer than a floor cannot be hidden, and those
// who have voted hide nobody again, so only making others wait could serve them.

// The rush promises more, so its batch takes the whole line. Then only ten come.
func TestTheLastFewToComeAreServed(t *testing.T) {
	known.Bug(t, "last-few-stranded", "10 of 110 voters have no receipt")
	t.Parallel()
	s := newTown(t, 1, 2000, 2*time.Minute)
	addHonest(s, 100, time.Second, 5*time.Second)
	addHonest(s, 10, 20*time.Second, time.Minute)
	expectSaved(t, s, s.Voters)
}

// The office takes the word of those whom it holds back that they will stay.
func TestManyWhoLeaveCannotStrandThoseHeldBack(t *testing.T) {
	known.Bug(t, "reserve-deserts", "of 70 voters have no receipt")
	t.Parallel()
	s := newTown(t, 1, 100, time.Minute)
	voters := addHonest(s, 70, time.Second, 5*time.Second)
	for i := range 20 {
		p := newPest(s, i)
		s.After(8*time.Second, func() { s.After(20*time.Second, p.dial().Close) })
	}
	expectSaved(t, s, voters)
}
