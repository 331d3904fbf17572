package ballotbox

import (
	"errors"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// closedOnline returns town A with some lanes closed, and a withdrawal that it has not seen.
func closedOnline(lanes ...int) (townHall, *record.Order) {
	a := newTownHall(deskTowns, 0)
	for _, lane := range lanes {
		a.enter(CloseEntry(lane, a.Closes(lane), nil))
	}
	return a, recordtest.Signed(deskTowns, must.Get(record.NewWithdrawal(deskTowns.Manifest, 0, record.Withdrawal{Reason: "A misprint"})))
}

func TestNoWithdrawalShutsThePaperPollsOfAClosedQuestion(t *testing.T) {
	a, withdrawal := closedOnline(0)
	if _, err := a.EntryFor(withdrawal, paperCloses.Add(-time.Second)); !errors.Is(err, record.ErrCannotAmend) {
		t.Errorf("during the paper polls, the leader answers %v", err)
	}
	if a.takes(withdrawal) || a.scan(3) == "refused" {
		t.Fatal("a withdrawal that was on its way at the close has shut the desk")
	}
	for range 2 { // the lapse, and the order
		a.enter(must.Get(a.EntryFor(withdrawal, paperCloses)))
	}
	if !a.CarriedOut(withdrawal) || a.WithdrawnIn() != federation.Lane(1) {
		t.Errorf("after those polls, the vote is withdrawn in the lanes %b", a.WithdrawnIn())
	}
}

func TestAWithdrawalAfterEveryCloseIsNotConfirmed(t *testing.T) {
	a, withdrawal := closedOnline(0, 1)
	for range 2 {
		a.enter(must.Get(a.EntryFor(withdrawal, paperCloses.Add(time.Hour))))
	}
	if err := a.CheckOrder(withdrawal); a.CarriedOut(withdrawal) || !errors.Is(err, record.ErrCannotAmend) || a.FinalOrders() == nil {
		t.Errorf("the office answers %v, and shows a correction the orders %v", err, a.FinalOrders())
	}
}

func TestAWithdrawalOfAnEarlierReleaseIsJudgedAsItWas(t *testing.T) {
	a, withdrawal := closedOnline(0)
	entry := OrderEntry(withdrawal)
	entry[1] = kindOrder
	if a.enter(entry); a.WithdrawnIn() != federation.Lane(1) {
		t.Errorf("the vote is withdrawn in the lanes %b", a.WithdrawnIn())
	}
}
