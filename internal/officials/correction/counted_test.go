package correction

import (
	"context"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/clerk"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestOnlyASealedQuestionThatNobodyWithdrewIsCounted(t *testing.T) {
	spec := federationtest.Flat(40, 40)
	spec.Referenda = []federation.DraftReferendum{{ID: "sealed", District: "M0"}, {ID: "open", District: "M1"}, {ID: "withdrawn", District: "M1"}}
	f := federationtest.New(spec)
	n, box := publictest.Start(t, f), record.NewBox(f.Manifest, 0, 0)
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	box = record.NewBox(f.Manifest, 1, 2)
	box.Order(recordtest.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, 1, record.Withdrawal{Reason: "A misprint"}))))
	box.Close(federationtest.Closes, false)
	n.SealLog(box.Seal())
	for said, want := range map[*api.ReferendumStatus]bool{{ID: "sealed"}: true, {ID: "sealed", Withdrawn: true}: false, {ID: "sealed", PaperWithdrawn: true}: false} {
		ask := func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
			if id.Office != 0 {
				return api.Status{}, api.ErrUnreachable
			}
			return api.Status{Referenda: []api.ReferendumStatus{*said}}, nil
		}
		if counted := Counted(t.Context(), n.Client(), ask); counted["sealed"] != want || counted["open"] || counted["withdrawn"] {
			t.Errorf("after %+v: %v", *said, counted)
		}
	}
	if n.StopOffice(0); Counted(t.Context(), n.Client(), nil)["sealed"] {
		t.Error("silence passes for a total")
	}
}

func TestAWithdrawalThatBecameKnownAfterTheTotalLeavesItsQuestionUnfinished(t *testing.T) {
	const top = 2
	f := federationtest.New(federationtest.Flat(40, 40))
	n, id := publictest.Start(t, f), f.Manifest.Referenda[0].ID
	box := record.NewBox(f.Manifest, 0, 0)
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	n.SealParent(top, 0)
	n.StopOffice(1)
	if !Counted(t.Context(), n.Client(), nil)[id] {
		t.Error("a failed town passes for a withdrawn one")
	}
	ask := func(_ context.Context, replica federation.ReplicaID) (api.Status, error) {
		if replica.Office != top {
			return api.Status{}, api.ErrUnreachable
		}
		return api.Status{Referenda: []api.ReferendumStatus{{ID: id, WithdrawnAt: []string{"M1"}}}}, nil
	}
	if Counted(t.Context(), n.Client(), ask)[id] {
		t.Error("the district's log is overlooked")
	}
	none := recordtest.Via(recordtest.PaperCount(f, "M1", 0, 0, 0), top)
	none.Withdrawn = true
	if n.File(recordtest.Returned(f, none)); Counted(t.Context(), n.Client(), nil)[id] {
		t.Error("the town's return is overlooked")
	}
}

func TestAWithdrawalDuringAnExtensionIsAwaitedAbove(t *testing.T) {
	spec, closes := federationtest.Flat(1, 1, 1), time.Now().Add(-time.Hour)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	ask := func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
		return api.Status{Referenda: []api.ReferendumStatus{{ID: "rail", Withdrawn: id.Office == 0}}}, nil
	}
	if above := AwaitAbove(t.Context(), federationtest.New(spec).Manifest, ask, []clerk.Delivery{{}}, time.Millisecond); len(above) != 1 || above[0].Err == nil {
		t.Errorf("got %+v", above)
	}
}

func TestTheOfficeAboveTellsOfAnExtensionAtASilentTown(t *testing.T) {
	m, extended := federationtest.New(federationtest.Flat(1, 1)).Manifest, federationtest.Closes.Add(time.Hour)
	question := m.Referenda[0].ID
	ask := func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
		switch id.Office {
		case 0:
			return api.Status{}, api.ErrUnreachable
		case m.Top:
			return api.Status{Referenda: []api.ReferendumStatus{{ID: question, Extended: map[string]time.Time{"M0": extended}}}}, nil
		}
		return api.Status{Referenda: []api.ReferendumStatus{{ID: question, Closes: federationtest.Closes}}}, nil
	}
	if last := LastPolls(t.Context(), m, ask, nil); !last[question].Equal(extended) {
		t.Errorf("got %v", last)
	}
}
