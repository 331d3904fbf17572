package ballotbox

import (
	"testing"

	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// Nobody signs a dispatch, so a lying leader can take a lane out of it.
func TestOnlyPaperCanLeaveOutALane(t *testing.T) {
	f, l := poolTown(), newLogOf(t, newPoolBox)
	l.lodge(0, 0, 1)
	lost := record.Cancellation{Credential: f.Rolls[0].Key(0), Cause: record.Lost, Replacement: f.Rolls[0].Key(poolRoll)}
	order := recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, 0, lost)))
	order.Dispatch.Open = 2
	if l.add(OrderEntry(order)); l.EntitledIn(poolRoll) == 0 {
		t.Fatal("the new letter is not issued")
	}
	if l.Held(0) != 0 {
		t.Error("the lost letter's lodgement stands, so a batch can have the resident twice, and no holder would record it")
	}
}

// The clerk hands out a paper ballot for each lane that it sent, once the office has confirmed the order.
func TestPaperIsNotConfirmedForALaneThatTheLogLeftOut(t *testing.T) {
	f, l := poolTown(), newLogOf(t, newPoolBox)
	l.lodge(0, 0, 1)
	order := recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, 0, record.Cancellation{Credential: f.Rolls[0].Key(0), Cause: record.Paper})))
	order.Dispatch.Open = 2
	if l.add(OrderEntry(order)); !l.CarriedOut(order) || l.Held(0) != 1 {
		t.Fatal("paper for the second lane should leave the lodgement in the first")
	}
	if order.Dispatch.Open = both; l.CarriedOut(order) {
		t.Error("paper for both lanes is confirmed, so the resident can vote twice in the first")
	}
}
