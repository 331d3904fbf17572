package audit_test

import (
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// The second verifier must give each of these archives the same status.
func TestADesksOrdersMayBeSignedByASuccessor(t *testing.T) {
	t.Parallel()
	const top = 2
	f := deskFederation()
	seated := federationtest.Succeed(f.Manifest.FirstBoard(top), 0, federationtest.Successor(0), f.Officials[top][1:]...)
	rival := federationtest.Succeed(f.Manifest.FirstBoard(top), 0, federationtest.Successor(1), f.Officials[top][:2]...)
	desk := recordtest.NewDesk(f, 0, 0)
	before, after := desk.Delegation(), desk.Replacement(35, firstSpare)
	recordtest.SignAnew(f, &after.Document, seated, federationtest.Successor(0), f.Officials[top][1])
	auditWith := func(dir string, shown ...*federation.Board) *audit.Report {
		n := deskDay{sealed: [2][]*record.Order{{before, after}}, late: [2][]*record.Order{{desk.Registration(34)}}}.publish(t)
		for office, board := range shown {
			n.Seat(board, office)
		}
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		return must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{}))
	}

	report := auditWith(archiveDir(t, "../desks/honest successor"), seated)
	if wantFindings(t, report); !isNoted(report, "gave the seat of official 0") || !isNoted(report, "had signed 1 of the documents") {
		t.Errorf("the notes are %q", report.Notes)
	}
	for finding, shown := range map[string][]*federation.Board{"has never seated": {rival}, "two rival replacements": {seated, rival}} {
		report := auditWith(archiveDir(t, "../desks/forged "+finding), shown...)
		if !report.Wrong() || !strings.Contains(report.Findings[len(report.Findings)-1].Detail, finding) {
			t.Errorf("the findings are %v, want %q", report.Findings, finding)
		}
	}
	if report := auditWith(t.TempDir()); len(report.Findings) != 1 || report.Wrong() {
		t.Errorf("without any record of the replacement, the findings are %v", report.Findings)
	}
}
