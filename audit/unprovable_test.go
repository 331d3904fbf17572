package audit_test

import (
	"strings"
	"testing"

	"referendum/audit"
	"referendum/internal/base/must"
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
