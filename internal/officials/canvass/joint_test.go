package canvass_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// Two towns have mixed just enough ballots for the floor, and one turns out to be contested.
func TestMixedBallotsThatDecideTheVoteCanBeCounted(t *testing.T) {
	o := newVillages()
	own := uint64(o.m.PaperFloor) - 7
	o.registered["M2"] = own
	o.sealed = maps.Collect(slices.All(recordtest.RollUp(villages(), 0, func(office int) record.Filling {
		if office == o.m.Top {
			return record.Filling{}
		}
		seal := *recordtest.Sealed(villages(), 0, office, 0, 0, 0).Seal.Seal
		seal.Paper = o.registered[o.m.Offices[office].ID]
		return record.Filling{Seal: recordtest.Sign(villages(), &seal)}
	})))
	must.Do(o.enter(t, rulingHeader+"M0,100,51,49,0,,,,,\nM1,7,,,,,,M2,,\n", false))
	must.Do(o.enter(t, rulingHeader+fmt.Sprintf("M2,%[1]d,,,,,1,,%[1]d,\n", own), false))
	if err := o.enter(t, rulingHeader+fmt.Sprintf("M2,%d,0,%d,0,,1,,,They decide\n", own, own+6), true); err != nil {
		t.Fatal(err)
	}
	book := o.books[o.m.Top]
	last := book.Len() - 1
	if err := book.Prefix(last).Judge(book.Filings()[last], o.sealed[o.m.Top].Seal, nil); err != nil {
		t.Error(err)
	}
}

// The question has no paper polls of its own, and the failed town's guest has corrected its number.
func TestAFailedTownsReturnThatAwaitsARecountCouldChangeTheOutcome(t *testing.T) {
	f := villages()
	m := f.Manifest
	seal := recordtest.RollUp(f, 0, func(office int) record.Filling {
		return []record.Filling{recordtest.Sealed(f, 0, 0, 30, 10, 0), recordtest.Sealed(f, 0, 1, 0, 0, 0), recordtest.Failed(f, 0, 2, "flooded"), {}}[office]
	})[m.Top].Seal
	book, guest := record.NewBook(m, m.Top, 0), recordtest.Uncounted(f, "M1", 3, "M2")
	host := recordtest.Hosting(recordtest.PaperCount(f, "M2", 8, 55, 0), guest)
	for _, figures := range []record.Figures{guest, recordtest.Via(host, m.Top), recordtest.Revised(recordtest.Uncounted(f, "M1", 4, "M2"), 2)} {
		must.Do(book.Add(recordtest.Returned(f, figures)))
	}
	if !book.Canvass().Decide(m, seal.Seal).PaperCouldChange {
		t.Error("no paper is awaited")
	}
}
