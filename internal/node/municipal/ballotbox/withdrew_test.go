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

// A leader has kept the lodgement, and logs it again before its voter is back.
func TestAWithdrawnBallotStaysWithdrawnAfterAReinstatement(t *testing.T) {
	l, desk := newLogOf(t, newPoolBox), recordtest.NewDesk(poolTown(), 0, 0)
	l.lodge(0, 0, 3)
	l.add(OrderEntry(desk.Cancellation(1, record.Cancellation{Cause: record.Died})))
	l.add(OrderEntry(desk.Listing(1, 0, l.Withdrew(1)...)))
	if !l.EntitledIn(1).Has(0) {
		t.Fatal("she is not reinstated")
	}
	if l.lodge(0, 0, 3); l.Held(1) != 0 {
		t.Error("the ballot that was withdrawn is held again")
	}
}
