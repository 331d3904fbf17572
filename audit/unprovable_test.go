package audit_test

import (
	"strings"
	"testing"

	"referendum/audit"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	rt "referendum/record/recordtest"
)

// Each false record in this file has the very bytes of one that could be honest.

// The archive is from before a recount. Only the district can show that, and without it the audit says how far the archive goes.
func TestAnArchiveThatWasPutBackDoesNotPass(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	v.file(v.returns(40, 10)...)
	dir := t.TempDir()
	must.Get(audit.Download(t.Context(), v.Client(), dir, audit.Options{}))
	compare := func() *audit.Report {
		return must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{Running: v.Client()}))
	}
	wantAsOf := func(report *audit.Report, words string) {
		t.Helper()
		if wantFindings(t, report); len(report.AsOf) != 1 || !strings.Contains(report.AsOf[0].String(), "as of filing 4 at TOP. "+words) {
			t.Errorf("the audit says %q, want %q", report.AsOf, words)
		}
	}
	wantAsOf(compare(), "That office has nothing later")

	v.file(rt.Revised(v.returns(30, 10)[2], 2))
	wantFindings(t, compare(), "unreachable: office TOP, referendum federal*later returns or certificates")
	wantAsOf(recount(t, must.Get(audit.OpenArchive(dir))), "It has NOT been compared")
	v.StopOffice(v.Manifest.Top)
	wantAsOf(compare(), "It has NOT been compared")
}

func TestOnlyTheTrueSplitOfASharedBoxPasses(t *testing.T) {
	known.Bug(t, "shared-box-audited-as-a-sum", "two splits pass")
	passes := func(inHamlet uint64) bool {
		v := newPaperVote(t, paperSpec())
		hamlet := rt.Uncounted(v.Federation, "H", inHamlet, "A")
		v.file(hamlet, rt.Hosting(rt.PaperCount(v.Federation, "A", 60, 0, 0), hamlet))
		return len(recount(t, v.Client()).Findings) == 0
	}
	if passes(4) && passes(7) {
		t.Error("two splits pass for one roll")
	}
}

func TestTheSplitOfASharedBoxIsMarkedAsTheOfficesWord(t *testing.T) {
	t.Parallel()
	v := newPaperVote(t, paperSpec())
	hamlet := rt.Uncounted(v.Federation, "H", 4, "A")
	v.file(hamlet, rt.Hosting(rt.PaperCount(v.Federation, "A", 60, 0, 0), hamlet))
	if report := recount(t, v.Client()); !isNoted(report, "how many live in A, and in H is the office's word") {
		t.Errorf("the notes are %q", report.Notes)
	}
}
