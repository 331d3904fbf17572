package ballotbox

import (
	"testing"

	"referendum/internal/lab/known"
	"referendum/record"
)

// A lying leader logs the order under another sender.
func TestWhoeverLosesTheOnlineVoteGetsPaper(t *testing.T) {
	known.Bug(t, "leader-changes-a-dispatch", "the desk gets no confirmation")
	a := newTownHall(deskTowns, 0)
	before, sent := a.Electorate(0), a.desk.Cancellation(0, record.Cancellation{Cause: record.Paper})
	logged := *sent
	logged.Dispatch.Sender[0]++
	if a.takes(&logged); a.Electorate(0) < before && !a.CarriedOut(sent) {
		t.Error("the credential is cancelled, and the desk gets no confirmation")
	}
}
