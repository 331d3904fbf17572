package results_test

import (
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestChangesOfTheRollsAreAddedUpFromBeforeAndAfterTheSeal(t *testing.T) {
	spec := federationtest.Flat(30, 30)
	spec.Offices[0].Reserve, spec.Offices[1].Reserve = 1, 1
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes.Add(time.Hour)}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	for office := range 2 {
		box := record.NewBox(f.Manifest, office, 0)
		box.Order(recordtest.NewDesk(f, office, 0).Admission(30, nil))
		n.SealLog(box.Seal())
	}
	n.SealParent(2, 0)
	late := &api.DeskStatus{Late: record.Amended{Paper: 7, RollChanges: record.RollChanges{Newcomers: 1, Reinstated: 4}}}
	n.Offices[0].Change(func() {
		n.Offices[0].Standing = []api.ReferendumStatus{{ID: "rail", KeptOut: &api.KeptOutStatus{}, Desk: late}}
	})

	r := read(t, n, "TOP", results.Children)
	for _, words := range []string{"newcomers: 3", "undone: 4", "after the online close: 7", "could not be asked for later changes: 1"} {
		if !strings.Contains(r.Roll.Words, words) {
			t.Errorf("%q is not in %q", words, r.Roll.Words)
		}
	}
	wantWords(t, r, "On paper: 7.")
	if unread := read(t, n, "TOP", results.Full).Record().Unread; len(unread) != 1 || unread[0].ID != "M1" {
		t.Errorf("a record lacks the extensions of the paper polls of M1, and says that of %+v", unread)
	}
	var sheet strings.Builder
	must.Do(results.WriteCSV(&sheet, r))
	if *r.Beneath[0].Roll != (record.RollChanges{Newcomers: 2, Reinstated: 4}) || r.Beneath[1].Roll != nil || r.Office.Roll != nil || !strings.Contains(sheet.String(), ",2,0,0,4") {
		t.Errorf("the areas have %v and %v:\n%s", r.Beneath[0].Roll, r.Beneath[1].Roll, &sheet)
	}
}

func TestAnArchiveGivesTheCountOfLatePaper(t *testing.T) {
	spec := federationtest.Flat(30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes.Add(time.Hour)}}
	f := federationtest.New(spec)
	n, desk, dir := publictest.Start(t, f), recordtest.NewDesk(f, 0, 0), t.TempDir()
	n.SealLog(record.NewBox(f.Manifest, 0, 0).Seal())
	n.SealParent(f.Manifest.Top, 0)
	cards := desk.Registration(0, 1, 2)
	cards.Took = []federation.Lanes{0, 1, 1}
	n.Offices[0].Change(func() {
		n.Offices[0].Referenda[0].LateOrders = []*record.Order{desk.Cancellation(0, record.Cancellation{Cause: record.Paper}), desk.Delegation(), cards}
	})
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))

	if late := results.Archived(must.Get(audit.OpenArchive(dir))).Notices(t.Context(), 0)[0].Late; !late.Known || late.Paper != 3 {
		t.Errorf("got %+v, want one cancellation and two cards", late)
	}
}
