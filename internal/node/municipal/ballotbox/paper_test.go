package ballotbox_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestPaperIsForTheQuestionsWhoseClosingTimeHasNotCome(t *testing.T) {
	spec, closes := federationtest.Flat(30, 30), federationtest.Closes
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "road", Opens: closes.Add(-time.Hour), Closes: closes.Add(time.Hour)}}
	f := federationtest.New(spec)
	box := ballotbox.New(f.Manifest, 0, f.Rolls[0], f.Secrets[0][0].Gateway)
	order := recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, 0, record.Cancellation{Credential: f.Rolls[0].Key(0), Cause: record.Paper})))
	both, road := f.Manifest.Offices[0].Lanes(), f.Manifest.Offices[0].LanesOf(1)
	for _, c := range []struct {
		lanes federation.Lanes
		now   time.Time
		taken bool
	}{{both, closes.Add(-time.Second), true}, {road, closes.Add(-time.Second), false}, {both, closes, false}, {road, closes, true}} {
		order.Dispatch.Open = c.lanes
		if entry, err := box.EntryFor(order, c.now); bytes.Equal(entry, ballotbox.OrderEntry(order)) != c.taken || err != nil {
			t.Errorf("lanes %b at %v: %v", c.lanes, c.now, err)
		}
	}
	if _, err := box.EntryFor(order, closes.Add(-time.Minute)); !errors.Is(err, record.ErrCannotAmend) {
		t.Errorf("paper for one of two open questions: %v", err)
	}
	order.Dispatch.Open = both
	lapse := replica.Entry{Index: 1, Term: 1, Data: must.Get(box.EntryFor(order, closes.Add(time.Second)))}
	box.Apply(lapse, box.Judge(lapse))
	if box.CheckOrder(order) == nil || box.Judge(replica.Entry{Index: 2, Term: 1, Data: ballotbox.OrderEntry(order)}) != nil || !ballotbox.Due(lapse.Data).Equal(closes) {
		t.Error("a late order is taken behind a lapse, or that can be stored early")
	}
	order.Dispatch.Open = road
	// Rail is in overtime, so its box is not closed yet.
	entry := replica.Entry{Index: 2, Term: 1, Data: ballotbox.OrderEntry(order)}
	if box.Apply(entry, box.Judge(entry)); box.Cancellation(0) == nil || box.Cancellation(0).Dispatch.Open != road {
		t.Errorf("the cancellation is %+v", box.Cancellation(0))
	}
	for i := range 2 { // the resident has no code for rail any more
		e := record.Extension{Closes: closes.Add(time.Duration(i+1) * time.Hour), Reason: "Snow"}
		entry := replica.Entry{Index: uint64(3 + i), Term: 1, Data: ballotbox.OrderEntry(recordtest.Signed(f, must.Get(record.NewExtension(f.Manifest, 0, e))))}
		if box.Apply(entry, box.Judge(entry)); box.Cancellation(0).Dispatch.Open != both {
			t.Error("rail is extended, and the resident has neither a code nor paper for it")
		}
	}
}

func TestPaperForALaterQuestionLeavesAVoterListedInOneInOvertime(t *testing.T) {
	spec, closes := federationtest.Flat(30, 30), federationtest.Closes
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "road", Opens: closes.Add(-time.Hour), Closes: closes.Add(time.Hour)}}
	f := federationtest.New(spec)
	c := &clerk{Box: ballotbox.New(f.Manifest, 0, f.Rolls[0], f.Secrets[0][0].Gateway)}
	order := recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, 0, record.Cancellation{Credential: f.Rolls[0].Key(0), Cause: record.Paper})))
	order.Dispatch.Open = f.Manifest.Offices[0].LanesOf(1)
	c.enter(ballotbox.OrderEntry(order))
	if c.enter(ballotbox.CloseEntry(0, closes, []federation.Request{recordtest.Request(f, 0, 0)})); !c.CarriedOut(order) || !c.Listed(0).Has(0) {
		t.Error("the voter asked for rail in time, and has neither a ballot nor paper nor a place among those not served")
	}
}
