package audit_test

import (
	"strings"
	"testing"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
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
	recordtest.Stamp(f, &before.Document, 0, top, 0)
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
	if len(report.ByReplaced) != 1 || !strings.Contains(report.ByReplaced[0], "signature 0 ") {
		t.Errorf("the documents of the replaced key are %q", report.ByReplaced)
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

// The town has two officials, and one of the backers is a successor too. The second verifier must agree again.
func TestADesksOrdersMayBeSignedByABackedSuccessor(t *testing.T) {
	t.Parallel()
	const town, top = 0, 1
	spec := federationtest.Flat(40)
	spec.Offices[town].Officials = 2
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes.Add(time.Hour)}}
	f := federationtest.New(spec)
	above := federationtest.Succeed(f.Manifest.FirstBoard(top), 0, federationtest.Successor(0), f.Officials[top][1:]...)
	first, successor := f.Manifest.FirstBoard(town), federationtest.Successor(1)
	s := must.Get(first.Draft(first.Keys[0], successor.Public()))
	for _, key := range []sig.PrivateKey{f.Officials[town][1], federationtest.Successor(0), f.Officials[top][1]} {
		must.Do(first.Sign(&s, &key, above))
	}
	backed, rival := must.Get(first.After(s)), federationtest.Succeed(first, 0, federationtest.Successor(2), f.Officials[town]...)
	desk := recordtest.NewDesk(f, town, 0)
	delegation := desk.Delegation()
	recordtest.SignAnew(f, &delegation.Document, backed, successor, f.Officials[town][1])

	for name, logged := range map[string]*federation.Board{"honest backers": backed, "forged late successor": rival} {
		n, dir := publictest.Start(t, f), archiveDir(t, "../desks/"+name)
		n.SealLog(record.NewBox(f.Manifest, town, 0).Seal())
		n.SealParent(top, 0)
		n.Offices[town].Change(func() { n.Offices[town].Referenda[0].LateOrders = []*record.Order{delegation, desk.Registration(3)} })
		n.Seat(logged, top)
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		if report := must.Get(audit.Run(t.Context(), must.Get(audit.OpenArchive(dir)), audit.Options{})); (len(report.Findings) == 0) != (logged == backed) {
			t.Errorf("%s: the findings are %v", name, report.Findings)
		}
	}
}
