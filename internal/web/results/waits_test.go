package results_test

import (
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/figure"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// Fourteen towns have closed, and keep their counts back for the smallest.
func TestATotalWaitsOnlyForTheTownThatHoldsTheEmbargo(t *testing.T) {
	spec, closes := federationtest.Flat(100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 40), time.Now().Add(-time.Minute)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	n := publictest.Start(t, federationtest.New(spec))
	n.RollUp(0, func(int) record.Filling { return record.Filling{} })
	say(n, "TOP", api.ReferendumStatus{MayBeOpen: []string{"M14"}})
	if waits := read(t, n, "TOP", results.Alone).WaitsFor; len(waits) != 1 || waits[0].ID != "M14" {
		t.Errorf("it waits for %+v", waits)
	}
}

func TestAPageGivesTheTimeOfACountThatAnotherBranchHasMoved(t *testing.T) {
	n, later := closingIn(t, -time.Minute), time.Now().Add(3*time.Hour)
	say(n, "TOP", api.ReferendumStatus{PaperCloses: later})
	for _, office := range []string{"O-0", "O-0-1"} {
		lines := read(t, n, office, results.Alone).News.Lines
		if !slices.ContainsFunc(lines, func(line figure.Sentence) bool { return line.At.Equal(later) }) {
			t.Errorf("the page of %s says %v", office, lines)
		}
	}
}

func TestASilentTownHasTheFiguresThatTheSealsAboveHave(t *testing.T) {
	n := start(t, "", "")
	n.StopOffice(n.Office("O-0-0"))
	n.StopOffice(n.Office("O-0"))
	wantWords(t, read(t, n, "O-0-0", results.Alone), "Counted.", "30 for “yes”; 20 for “no”", "!may have been extended")
}

func TestANISTReportNamesTheTownsThatItLacks(t *testing.T) {
	spec, closes := federationtest.Tree(100, 1, 1, 1), time.Now().Add(-time.Minute)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	n := publictest.Start(t, federationtest.New(spec))
	n.RollUp(0, func(office int) (f record.Filling) {
		if n.Manifest.Offices[office].Municipal() {
			f = rt.Sealed(n.Federation, 0, office, 30, 20, 0)
		}
		return f
	})
	for _, office := range []string{"O-0", "O-0-0", "O-0-0-0"} {
		n.StopOffice(n.Office(office))
	}
	wantWritten(t, results.WriteNIST, read(t, n, "TOP", results.Descendants), " O-0-0-0: ")
}

func TestARowOfAReturnAddsUp(t *testing.T) {
	n := start(t, "", "")
	guest := rt.Uncounted(n.Federation, "O-0-1", 4, "O-0-0")
	host := rt.Hosting(rt.PaperCount(n.Federation, "O-0-0", 10, 22, 0), guest)
	host.Count.Invalid, host.Received, host.Registered = 2, 30, 30
	n.File(rt.Returned(n.Federation, guest))
	n.File(rt.Returned(n.Federation, host))
	wantWords(t, read(t, n, "O-0", results.Alone), "Ballots of neighbours: 4.", "0 blank, 2 invalid, 0 contested")
}
