package monitor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// The hamlet H shares the box of A, and B has failed.
func TestItLeadsFromThePaperBallotsToTheCertificate(t *testing.T) {
	closes := time.Now().Add(-time.Minute)
	f := federationtest.New(federationtest.Spec{
		Referenda: []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes, PaperCloses: closes}},
		Offices: []federationtest.Office{
			{ID: "TOP"}, {ID: "A", Parent: "TOP", Voters: 100, Places: []federation.Place{{ID: "H", Name: "Hamlet", Voters: 10}}}, {ID: "B", Parent: "TOP", Voters: 100},
		},
	})
	sealed := rt.RollUp(f, 0, func(office int) record.Filling {
		return []record.Filling{{}, rt.Sealed(f, 0, 1, 0, 0, 0), rt.Failed(f, 0, 2, "flooded")}[office]
	})
	book, seal := record.NewBook(f.Manifest, 0, 0), sealed[0].Seal
	r := replicas{Federation: f, recorded: sealed, change: func(name string, s *api.Status) bool {
		switch said := &s.Referenda[0]; {
		case strings.HasPrefix(name, "A/"):
			said.TokensIssued, said.OnPaper, said.Desk = 0, new(uint64(44)), &api.DeskStatus{Amended: record.Amended{Paper: 44}}
		case book.Len() > 0:
			said.Returns = new(api.NewReturnsStatus(f.Manifest, book, seal.Seal))
		}
		return !strings.HasPrefix(name, "B/")
	}}
	expect := func(filing record.Filing, awaited string, words ...string) {
		t.Helper()
		must.Do(book.Add(filing))
		v := r.poll(t, nil).View(0)
		if got := v.Referenda[0].Returns.Awaited; !slices.Equal(got, strings.Fields(awaited)) {
			t.Errorf("it awaits %q, want %q", got, awaited)
		}
		wantText(t, v, words...)
	}
	returned := func(figures record.Figures) record.Filing { return rt.Returned(f, rt.Via(figures, 0)) }
	expect(returned(rt.PaperCount(f, "A", 20, 20, 0)), "H B", "Count the paper ballots", "44 registered for paper, or more")
	expect(returned(rt.Uncounted(f, "H", 4, "")), "B")
	expect(returned(rt.PaperCount(f, "B", 28, 28, 0)), "", "unopened ballots of H")
	expect(returned(rt.Revised(rt.PaperCount(f, "H", 4, 0, 0), 2)), "", "Check the result of rail")
	expect(rt.Certified(f, must.Get(book.Certify(seal, ""))), "", "50.0%")
	expect(returned(rt.Revised(rt.PaperCount(f, "B", 20, 36, 0), 2)), "", "since rail was certified")
}

func TestAnotherQuestionsReturnMakesNoWithdrawnOneDue(t *testing.T) {
	closes := time.Now().Add(-time.Minute)
	spec := federationtest.Spec{Offices: []federationtest.Office{{ID: "TOP"}, {ID: "A", Parent: "TOP", Voters: 100}}}
	for _, id := range []string{"rail", "road"} {
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: id, Opens: closes.Add(-time.Hour), Closes: closes, PaperCloses: closes})
	}
	f := federationtest.New(spec)
	sealed, book := rt.RollUp(f, 0, func(int) record.Filling { return rt.Sealed(f, 0, 1, 0, 0, 0) }), record.NewBook(f.Manifest, 0, 0)
	must.Do(book.Add(rt.Returned(f, rt.PaperCount(f, "A", 20, 20, 0))))
	r := replicas{Federation: f, recorded: sealed, change: func(name string, s *api.Status) bool {
		s.Referenda = append(s.Referenda, api.ReferendumStatus{ID: "road", Phase: s.Referenda[0].Phase})
		if strings.HasPrefix(name, "A/") {
			s.Referenda[1].OnPaper, s.Referenda[1].PaperWithdrawn = new(uint64(40)), true
		} else {
			s.Referenda[0].Returns = new(api.NewReturnsStatus(f.Manifest, book, sealed[0].Seal.Seal))
		}
		return true
	}}
	if got := r.poll(t, nil).View(0).Referenda[1].Returns; got != nil {
		t.Errorf("it awaits %q", got.Awaited)
	}
}
