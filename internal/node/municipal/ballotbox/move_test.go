package ballotbox

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestAMoveWithinASharedBoxExchangesTheLocalQuestion(t *testing.T) {
	t.Parallel()
	const inTown, inHamlet federation.Lanes = 0b011, 0b101
	spec := federationtest.Flat(0, 1)
	spec.Offices[0].Places = []federation.Place{{ID: "HAMLET", Name: "Hamlet"}}
	spec.Referenda = []federation.DraftReferendum{{ID: "federal"}}
	for place, id := range []string{"school", "well"} {
		spec.Offices[0].Cohorts = append(spec.Offices[0].Cohorts, federation.Cohort{Place: place, Headcount: federation.Headcount{Voters: 3, Reserve: 2}})
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: id, District: "M0", Franchise: federation.Franchise{Places: []int{place}}})
	}
	f := federationtest.New(spec)
	l, desk := newLogOf(t, func() *Box { return boxOf(f, recordtest.KeySet(f, 0)) }), recordtest.NewDesk(f, 0, 0)
	town, hamlet := f.WithLanes(0, inTown), f.WithLanes(0, inHamlet)
	admit := func(spare int, departure *record.Departure) federation.Lanes {
		l.add(OrderEntry(desk.Admission(spare, departure)))
		return l.EntitledIn(spare)
	}
	leave := func(place int) *record.Departure {
		l.add(OrderEntry(desk.Cancellation(place, record.Cancellation{Cause: record.Moved})))
		return l.Departure(place)
	}
	if got := admit(hamlet[3], leave(town[0])); got != inHamlet || l.EntitledIn(town[0]) != 0 {
		t.Fatalf("the new letter has the lanes %b, and the old one %b", got, l.EntitledIn(town[0]))
	}
	if admit(hamlet[4], l.Departure(town[0])) != 0 {
		t.Error("one departure gave two letters")
	}
	if admit(town[3], &record.Departure{Credential: f.Rolls[0].Key(town[1])}) != 0 {
		t.Error("a resident whose letter is still good got a second one")
	}
	l.add((&Close{Lane: 2, Closes: l.Closes(2), At: l.Closes(2)}).Entry())
	back := leave(hamlet[3])
	if got := admit(town[4], back); got != inTown || len(leave(town[4]).Used) != 1 {
		t.Errorf("after the hamlet's question has closed, a move back gives the lanes %b, with %v used", got, back.Used)
	}
	if _, err := record.NewCancellation(f.Manifest, 1, record.Cancellation{Cause: record.Moved, To: 1}); err == nil {
		t.Error("a resident can move within a box that is not shared")
	}
}

func TestAMoverHasNotUsedAQuestionThatWasNeverPutToHer(t *testing.T) {
	f := federationtest.New(federationtest.WithClasses(30, 3, 3, 30))
	a, foreign := newTownHall(f, 0), f.WithLanes(0, federation.Lane(1))[0]
	if a.takes(a.desk.Cancellation(foreign, record.Cancellation{Cause: record.Moved, To: 1})); len(a.Departure(foreign).Used) > 0 {
		t.Errorf("she has used %v", a.Departure(foreign).Used)
	}
}
