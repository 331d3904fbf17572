package audit_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// The second verifier must give each archive of this file the same status. Four of the box's 60 paper voters live in the hamlet.

// fileSplit files the returns of a box that has so many paper voters in its hamlet, and so many in all.
func (v paperVote) fileSplit(inHamlet, inAll uint64) {
	hamlet := rt.Uncounted(v.Federation, "H", inHamlet, "A")
	v.file(hamlet, rt.Hosting(rt.PaperCount(v.Federation, "A", inAll, 0, 0), hamlet))
}

func TestTheAuditOfPaperPassesOnlyTheTrueSplitOfASharedBox(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		inHamlet uint64
		lie      func(v paperVote)
		findings []string
	}{
		"honest split":          {4, func(paperVote) {}, nil},
		"forged, returns alone": {7, func(paperVote) {}, []string{"invalid: office A*H itself has 4 residents registered for paper, and not 7"}},
		"forged, a split to fit the returns": {
			7, func(v paperVote) { v.published(town).Split.ByTown = []uint64{53, 7} },
			[]string{"altered: office A*not divided among the towns as it says", "unreachable: office TOP*shows no true split"},
		},
		"incomplete, no split": {7, func(v paperVote) { v.published(town).Split = nil }, []string{"unreachable: office TOP*shows no true split"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newPaperVote(t, paperSpec())
			c.lie(v)
			v.fileSplit(c.inHamlet, 60)
			_, report := v.audit(t, name)
			if wantFindings(t, report, c.findings...); isNoted(report, "is the office's word") {
				t.Errorf("the notes are %q", report.Notes)
			}
		})
	}
}

func TestTheAuditOfPaperCountsLateRegistrationsInTheirTowns(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec(federation.DraftReferendum{ID: "federal", PaperCloses: federationtest.Closes.AddDate(0, 0, 1)}))
	roll, desk := v.Rolls[town], rt.NewDesk(v.Federation, town, 0)
	var ofHamlet []int
	for i := range roll.Electorate() {
		if !roll.OnPaper(i) && roll.Town(i) == 1 {
			ofHamlet = append(ofHamlet, i)
		}
	}
	v.published(town).LateOrders = []*record.Order{
		desk.Delegation(), desk.Registration(ofHamlet[0]), desk.Cancellation(ofHamlet[1], record.Cancellation{Cause: record.Paper}),
		desk.Cancellation(ofHamlet[2], record.Cancellation{Cause: record.Died}),
	}
	v.published(town).Split.Add(roll, ofHamlet[0])
	v.published(town).Split.Add(roll, ofHamlet[1])
	v.fileSplit(6, 62)
	_, report := v.audit(t, "honest split with late registrations")
	wantFindings(t, report)
}

func TestTheAuditOfPaperTakesOnlyTheFrozenTowns(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	v.fileSplit(4, 60)
	dir, _ := v.audit(t, "forged, two commitments swapped")
	path := filepath.Join(dir, "offices/A/towns")
	file := must.Get(os.ReadFile(path))
	must.Do(os.WriteFile(path, slices.Concat(file[32:64], file[:32], file[64:]), 0o600))
	if report := recount(t, must.Get(audit.OpenArchive(dir))); !report.Wrong() {
		t.Errorf("the findings are %q", report.Findings)
	}
}

func TestTheSplitOfASharedBoxIsTheOfficesWordUnderAnOlderManifest(t *testing.T) {
	t.Parallel()
	spec := paperSpec()
	spec.Version = federation.LodgingVersion
	v := newPaperVote(t, spec)
	v.fileSplit(4, 60)
	if report := recount(t, v.Client()); !isNoted(report, "how many live in A, and in H is the office's word") {
		t.Errorf("the notes are %q", report.Notes)
	}
}
