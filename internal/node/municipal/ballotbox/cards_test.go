package ballotbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

var paperCloses = federationtest.Closes.Add(24 * time.Hour)

// deskTowns are A and B in one province and C in another, each with spares from place 30 on.
// All vote on rail, and the first province on road, which closes an hour later.
var deskTowns = federationtest.New(federationtest.Spec{
	Offices: []federationtest.Office{
		{ID: "A", Parent: "P", Voters: 30, Reserve: 4}, {ID: "B", Parent: "P", Voters: 30, Reserve: 4}, {ID: "C", Parent: "TOP", Voters: 30, Reserve: 4},
		{ID: "P", Parent: "TOP"}, {ID: "TOP"},
	},
	Referenda: []federation.DraftReferendum{
		{ID: "rail", PaperCloses: paperCloses},
		{ID: "road", District: "P", Opens: federationtest.Opens, Closes: federationtest.Closes.Add(time.Hour), PaperCloses: paperCloses.Add(time.Hour)},
	},
})

type townHall struct {
	*Box
	desk *recordtest.Desk
}

func newTownHall(f *federationtest.Federation, office int) townHall {
	t := townHall{New(f.Manifest, office, f.Rolls[office], f.Secrets[office][0].Gateway), recordtest.NewDesk(f, office, 0)}
	t.takes(t.desk.Delegation())
	return t
}

func (t townHall) enter(data []byte) Event {
	e := replica.Entry{Data: data}
	return t.Apply(e, t.Judge(e))
}

func (t townHall) takes(order *record.Order) bool { return t.enter(OrderEntry(order)).Order != nil }

// scan returns what becomes of a card in each lane.
func (t townHall) scan(place int) string {
	order := t.desk.Registration(place)
	if !t.takes(order) {
		return "refused"
	}
	var outcomes []api.CardOutcome
	for _, referendum := range t.own().Referenda {
		outcomes = append(outcomes, t.Cards(order)[0][t.manifest.Referenda[referendum].ID].Outcome)
	}
	return fmt.Sprint(outcomes)
}

func (t townHall) expectScans(tb testing.TB, want map[int]string) {
	tb.Helper()
	for place, want := range want {
		if got := t.scan(place); got != want {
			tb.Errorf("card %d: %s, want %s", place, got, want)
		}
	}
}

func TestACardCountsOnceInEachQuestionUntilItsPaperPollsClose(t *testing.T) {
	a := newTownHall(deskTowns, 0)
	a.spent[1] = federation.Lane(0)
	a.takes(a.desk.Replacement(2, 30))
	a.expectScans(t, map[int]string{0: "[registered registered]", 1: "[voted registered]", 2: "[cancelled cancelled]", 30: "[registered registered]", 31: "[no-vote no-vote]"})
	a.expectScans(t, map[int]string{0: "[repeated repeated]"})
	a.desk.Tray[0]++
	sealed := a.enter(CloseEntry(0, a.Closes(0), []federation.Request{recordtest.Request(deskTowns, 0, 3)})).Closed
	a.expectScans(t, map[int]string{0: "[second-card second-card]", 3: "[registered registered]"})
	if n, final := a.RegisteredForPaper(0); n != 3 || final || len(a.LateOrders(0)) != 1 || sealed.Seal().Seal().Paper != 2 {
		t.Errorf("%d are registered, finally: %v, with %d late orders, or one of those is in the seal", n, final, len(a.LateOrders(0)))
	}

	a.enter(must.Get(a.EntryFor(a.desk.Registration(4), paperCloses)))
	a.expectScans(t, map[int]string{4: "[closed registered]"})
	if n, final := a.RegisteredForPaper(0); n != 3 || !final || a.LapseEntry(paperCloses) != nil {
		t.Errorf("behind the lapse %d are registered, finally: %v", n, final)
	}
	a.takes(a.desk.Revocation())
	if a.takes(a.desk.Delegation()) || a.CarriedOut(a.desk.Delegation()) || a.scan(5) != "refused" {
		t.Error("a revoked key can be used or delegated again")
	}
}

func TestALetterThatIsReplacedAfterTheCloseBringsNoSecondVote(t *testing.T) {
	a := newTownHall(deskTowns, 0)
	a.spent[0] = federation.Lane(0)
	a.enter(CloseEntry(0, a.Closes(0), nil))
	if !a.takes(a.desk.Replacement(0, 30)) || a.takes(a.desk.Replacement(1, 30)) || a.takes(a.desk.Admission(30, nil)) {
		t.Error("the spare is not issued, or is issued again where it had no vote")
	}
	a.expectScans(t, map[int]string{0: "[voted cancelled]", 30: "[no-vote registered]"})
}

func TestOnlyACancellationThatGaveNothingIsUndoneAndNoOrderWorksTwice(t *testing.T) {
	a := newTownHall(deskTowns, 0)
	for place, c := range []record.Cancellation{{Cause: record.Paper}, {Cause: record.Moved, To: 1}, {Cause: record.Lost, Replacement: a.roll.Key(30)}} {
		if !a.takes(a.desk.Cancellation(place, c)) || a.takes(a.desk.Reinstatement(place, 0)) || a.Barred(place) != a.own().Lanes() {
			t.Errorf("a cancellation with the cause %s fails, or is not for good", c.Cause)
		}
	}
	died, undone, card := a.desk.Cancellation(5, record.Cancellation{Cause: record.Died}), a.desk.Reinstatement(5, 0), a.desk.Registration(5, 6)
	if !a.takes(died) || !a.takes(card) || a.Barred(5) != 0 || !a.takes(undone) {
		t.Fatal("a death is not undone, or a door would call it final")
	}
	died.Dispatch.Sender[0], card.Dispatch.Sender[0], undone.Dispatch.Sender[0] = 1, 1, 1
	if a.takes(died) || a.takes(card) || a.EntitledIn(5) != a.own().Lanes() {
		t.Error("a stranger can send the public orders again, and lock the resident out")
	}
	if !a.takes(a.desk.Cancellation(5, record.Cancellation{Cause: record.Died, Reinstated: 1})) || a.takes(undone) {
		t.Error("a later death is refused, or the old reinstatement undoes it")
	}
}

func TestAVoteIsNotRegainedByMovingOutOfItsDistrictAndBack(t *testing.T) {
	a, b, c := newTownHall(deskTowns, 0), newTownHall(deskTowns, 1), newTownHall(deskTowns, 2)
	a.takes(a.desk.RegistrationFor([]int{1}, 0))
	if a.Departure(0) != nil || !a.takes(a.desk.Cancellation(0, record.Cancellation{Cause: record.Moved, To: 2})) {
		t.Fatal("the departure comes before the cancellation, or that fails")
	}
	if _, err := record.NewAdmission(deskTowns.Manifest, 1, record.Admission{Departure: a.Departure(0)}); err == nil {
		t.Error("another office than the one named can admit the resident")
	}
	if !c.takes(c.desk.Admission(30, a.Departure(0))) || c.takes(c.desk.Admission(31, a.Departure(0))) {
		t.Fatal("the departure does not serve exactly once")
	}
	if !c.takes(c.desk.Replacement(30, 31)) || !c.takes(c.desk.Cancellation(31, record.Cancellation{Cause: record.Moved, To: 1})) || !b.takes(b.desk.Admission(30, c.Departure(31))) {
		t.Fatal("the resident cannot move on")
	}
	b.expectScans(t, map[int]string{30: "[registered no-vote]"})
}

func TestASpareLetterKeepsToItsClass(t *testing.T) {
	f := federationtest.New(federationtest.WithClasses(30, 3, 3, 30))
	a, abroad, foreign := newTownHall(f, 0), f.WithLanes(0, federation.Lane(0)), f.WithLanes(0, federation.Lane(1))
	citizens := f.WithLanes(0, a.own().Lanes())
	slices.Reverse(citizens)
	if a.takes(a.desk.Replacement(foreign[0], citizens[0])) || !a.takes(a.desk.Replacement(foreign[0], foreign[3])) || !a.takes(a.desk.Admission(abroad[3], nil)) {
		t.Fatal("a letter of another class is issued, or one of the same is not")
	}
	a.expectScans(t, map[int]string{foreign[3]: "[ registered]", abroad[3]: "[registered ]"})
}

func TestACardWithdrawsAHeldLodgement(t *testing.T) {
	l, desk := newLogOf(t, newPoolBox), recordtest.NewDesk(poolTown(), 0, 0)
	l.lodge(0, 0, poolFloor)
	l.lodge(1, 0, poolFloor-1)
	l.add(OrderEntry(desk.Delegation()))
	l.add(OrderEntry(desk.Registration(0)))
	if l.paper(1, 3) || !l.paper(1, 2) {
		t.Error("officials cannot hand out paper for just the question whose ballot is held")
	}
	l.lodge(1, poolFloor-1, poolFloor+2)
	if l.expectPool(1, Pool{Saved: poolFloor}); l.Spent(0) != 1 || l.PaperIn(0) != 2 || l.Spent(1) != 1 {
		t.Errorf("the resident has voted in %b, and has paper in %b", l.Spent(0), l.PaperIn(0))
	}
}

func TestAMoverIsNotAskedWhatSheHasUsed(t *testing.T) {
	a, b := newTownHall(deskTowns, 0), newTownHall(deskTowns, 1)
	a.takes(a.desk.RegistrationFor([]int{1}, 0))
	a.takes(a.desk.Cancellation(0, record.Cancellation{Cause: record.Moved, To: 1}))
	if b.takes(b.desk.Admission(30, a.Departure(0))); b.NotAsked(30) != federation.Lane(1) {
		t.Errorf("she is not asked the lanes %b", b.NotAsked(30))
	}
}
