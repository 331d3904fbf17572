package ballotbox

import (
	"slices"
	"testing"

	"referendum/record"
	"referendum/record/recordtest"
)

func TestAReinstatementMustListEveryBallotThatWasWithdrawn(t *testing.T) {
	l, desk := newLogOf(t, newPoolBox), recordtest.NewDesk(poolTown(), 0, 0)
	takes := func(order *record.Order) bool {
		l.add(OrderEntry(order))
		return l.CarriedOut(order)
	}
	var names []string
	for round := range 2 { // she has a ballot held in one lane, and after her reinstatement in the other
		l.lodge(round, 0, 3)
		held, _ := l.standing(1, round)
		names = append(names, record.NameOf(held.Stub))
		if !takes(desk.Cancellation(1, record.Cancellation{Cause: record.Died, Reinstated: round})) || !slices.Equal(l.Withdrew(1), names) {
			t.Fatalf("the office has withdrawn %v, want %v", l.Withdrew(1), names)
		}
		if takes(desk.Listing(1, round, names[1:]...)) || takes(desk.Listing(1, round, names[:round]...)) {
			t.Error("a reinstatement has left out a ballot")
		}
		if !takes(desk.Listing(1, round, names...)) {
			t.Error("one with all of them is refused")
		}
	}
}
