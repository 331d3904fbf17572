package ballotbox

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

func (t townHall) extendsPaper(by time.Duration) bool {
	e := record.Extension{Closes: paperCloses.Add(by), Reason: "Snow", Paper: true}
	return t.takes(recordtest.Signed(deskTowns, must.Get(record.NewExtension(t.manifest, t.office, e))))
}

func (t townHall) closeRail() Event {
	return t.enter((&Close{Closes: federationtest.Closes, At: federationtest.Closes}).Entry())
}

// A lapse that was on its way into the log names the old time.
func TestOfAnExtensionAndALapseTheFirstInTheLogWins(t *testing.T) {
	for _, extensionFirst := range []bool{true, false} {
		a := newTownHall(deskTowns, 0)
		if a.closeRail().Complete != nil {
			t.Fatal("a box without ballots is sealed while its paper polls are open")
		}
		lapse := a.LapseEntry(paperCloses)
		extended := extensionFirst && a.extendsPaper(time.Hour)
		sealed := len(a.enter(lapse).Lapsed) == 1
		extended = extended || a.extendsPaper(time.Hour)
		if extended != extensionFirst || sealed == extended || a.Over().Has(0) == extended || !a.Closes(0).Equal(federationtest.Closes) {
			t.Errorf("with the extension first (%t), rail is extended (%t), sealed (%t) and over (%t)", extensionFirst, extended, sealed, a.Over().Has(0))
		}
	}
}

// Her order for paper left rail out, since its time had come. She is owed its ballot, but only one.
func TestTwoExtensionsRegisterALeftOutResidentOnce(t *testing.T) {
	a := newTownHall(deskTowns, 0)
	a.closeRail()
	order := a.desk.Cancellation(3, record.Cancellation{Cause: record.Paper})
	order.Dispatch.Open = federation.Lane(1)
	if !a.takes(order) || !a.extendsPaper(time.Hour) || !a.extendsPaper(2*time.Hour) {
		t.Fatal("an order was refused")
	}
	if registered, _ := a.RegisteredForPaper(0); registered != 1 {
		t.Errorf("%d are registered for the paper ballot of rail", registered)
	}
}

func TestPaperHoursOnlyGrowAndByAWeekAtMost(t *testing.T) {
	if a := newTownHall(deskTowns, 0); !a.extendsPaper(2*time.Hour) || a.extendsPaper(time.Hour) || !a.extendsPaper(record.MaxExtension) {
		t.Error("the paper hours are shortened, or cannot be extended")
	}
	withoutPaper := federationtest.New(federationtest.Flat(30, 30)).Manifest
	for m, until := range map[*federation.Manifest]time.Time{deskTowns.Manifest: paperCloses.Add(record.MaxExtension + time.Second), withoutPaper: paperCloses} {
		if _, err := record.NewExtension(m, 0, record.Extension{Closes: until, Reason: "Snow", Paper: true}); err == nil {
			t.Errorf("paper polls that close at %v can be extended until %v", m.Referenda[0].PaperCloses, until)
		}
	}
}
