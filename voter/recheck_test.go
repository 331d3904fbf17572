package voter_test

import (
	"testing"

	"referendum/protocol"
	"referendum/voter"
)

// enquires reports whether the voter's latest visit is followed by an enquiry, and forgets that visit.
func (d *desk) enquires() bool {
	var recheck voter.Recheck
	for _, e := range d.effects {
		if e.Action == voter.Report {
			recheck.Note(*e.Progress)
		}
	}
	d.effects = nil
	return recheck.IsDue(d.Results())
}

func TestNoEnquiryShowsWhoseBallotWasLeftOut(t *testing.T) {
	for _, leftOut := range []bool{false, true} {
		d := newDesk()
		d.offerRun()
		ballots := d.casts(bothLanes)
		if leftOut {
			ballots[0].Token[0]++
			ballots[0].Encrypted = string(ballots[0].Token[:]) + ballots[0].Encrypted[len(ballots[0].Token):]
		}
		d.give(receiptsOf(d.vote, home, d.run, bothLanes, ballots...))
		if saved := d.Results()[rail].State == voter.Saved; !d.Done() || saved == leftOut {
			t.Fatalf("left out %v: %+v", leftOut, d.Results())
		}
		if d.enquires() {
			t.Errorf("left out %v: the voter enquires straight after her run", leftOut)
		}
		if d.visit(); d.enquires() == leftOut {
			t.Errorf("left out %v: only a voter with all her receipts may enquire when she looks again", leftOut)
		}
	}
}

// The vote may have been withdrawn since the ballots were cast, and the office still gives their receipts.
func TestAVisitThatOnlyFetchesReceiptsEnquires(t *testing.T) {
	d := newDesk()
	d.offerRun()
	receipts := d.issued(bothLanes)
	d.effects = nil
	d.visit()
	d.say(protocol.Ticket{Asked: 1}.Frame())
	if d.give(receipts); d.Results()[rail].State != voter.Saved || !d.enquires() {
		t.Errorf("the voter is told %+v, and does not enquire", d.Results())
	}
}
