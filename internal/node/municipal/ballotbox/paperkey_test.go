package ballotbox

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/merkle"
	"referendum/record"
)

func TestAPaperKeyTakesOneOrderForPaperAndOneMove(t *testing.T) {
	f := federationtest.New(federationtest.Spec{
		Replaces:  merkle.Hash{1},
		Offices:   []federationtest.Office{{ID: "A", Parent: "TOP", Voters: 30, Paper: 1}, {ID: "B", Parent: "TOP", Voters: 30}, {ID: "TOP"}},
		Referenda: []federation.DraftReferendum{{ID: "rail"}, {ID: "road"}},
	})
	a, place := newTownHall(f, 0), 0
	for !f.Rolls[0].OnPaper(place) {
		place++
	}
	paper, move := record.Cancellation{Cause: record.Paper}, record.Cancellation{Cause: record.Moved, To: 1}
	for desk, c := range []record.Cancellation{move, paper, paper, move, {Cause: record.Died}} {
		order := a.desk.Cancellation(place, c)
		if order.Dispatch.Sender[0] = byte(desk); c == paper {
			order.Dispatch.Open = federation.Lane(1)
		}
		if a.takes(order); a.CarriedOut(order) != (desk < 2) {
			t.Errorf("order %d is carried out: %v", desk, a.CarriedOut(order))
		}
	}
	if n, _ := a.RegisteredForPaper(1); n != 1 || len(a.Departure(place).Used) != 2 {
		t.Errorf("%d are registered, and the departure is %+v", n, a.Departure(place))
	}
}

func TestAPaperKeysDepartureCarriesWhatWasUsedElsewhere(t *testing.T) {
	spec := federationtest.Flat(30, 30, 30)
	spec.Replaces, spec.Offices[0].Paper = merkle.Hash{1}, 1
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "pool", District: "M1"}, {ID: "park", District: "M2"}}
	f := federationtest.New(spec)
	a, place := newTownHall(f, 0), 0
	for !f.Rolls[0].OnPaper(place) {
		place++
	}
	a.takes(a.desk.Cancellation(place, record.Cancellation{Cause: record.Moved, To: 1, Used: "park"}))
	if d := a.Departure(place); d == nil || !slices.Equal(d.Used, []int{0, 2}) {
		t.Errorf("the departure is %+v", d)
	}
}

func TestADeadResidentsPaperKeyGetsNothingUntilItIsReinstated(t *testing.T) {
	spec := federationtest.Flat(30, 30)
	spec.Replaces, spec.Offices[0].Paper = merkle.Hash{1}, 1
	f := federationtest.New(spec)
	a, place := newTownHall(f, 0), 0
	for !f.Rolls[0].OnPaper(place) {
		place++
	}
	cancel := func(c record.Cancellation, sender byte) *record.Order {
		order := a.desk.Cancellation(place, c)
		if order.Dispatch.Sender[0] = sender; c.Cause == record.Paper {
			order.Dispatch.Open = federation.Lane(0)
		}
		return order
	}
	died, paper := record.Cancellation{Cause: record.Died}, record.Cancellation{Cause: record.Paper}
	for i, step := range []struct {
		order *record.Order
		taken bool
	}{
		{a.desk.Reinstatement(place, 0), false}, {cancel(died, 0), true}, {cancel(paper, 0), false}, {cancel(record.Cancellation{Cause: record.Moved, To: 1}, 0), false},
		{a.desk.Reinstatement(place, 0), true}, {cancel(died, 1), false},
		{cancel(record.Cancellation{Cause: record.Moved, To: 1}, 0), true}, {cancel(record.Cancellation{Cause: record.Died, Reinstated: 1}, 0), true},
		{cancel(paper, 0), false}, {a.desk.Reinstatement(place, 1), true}, {cancel(paper, 0), true},
	} {
		if a.takes(step.order); a.CarriedOut(step.order) != step.taken {
			t.Errorf("order %d is carried out: %v", i, !step.taken)
		}
	}
	if n, _ := a.RegisteredForPaper(0); n != 1 || a.Reinstated(place) != 2 {
		t.Errorf("%d are registered, and %d cancellations are undone", n, a.Reinstated(place))
	}
}
