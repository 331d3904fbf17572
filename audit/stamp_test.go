package audit_test

import (
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// The first replacement is of an official who has not signed, and the second of one who has.
// The second verifier must give each of these archives the same status.
func TestAnOrderThatAReplacedOfficialSignedTooLateIsFound(t *testing.T) {
	t.Parallel()
	const town, other, top = 0, 1, 2
	f := deskFederation()
	first := federationtest.Succeed(f.Manifest.FirstBoard(top), 2, federationtest.Successor(0), f.Officials[top][:2]...)
	second := federationtest.Succeed(first, 0, federationtest.Successor(1), f.Officials[top][:2]...)
	for name, stamp := range map[string]func(*record.Document){
		"honest stamp before both":       func(d *record.Document) { rt.Stamp(f, d, town, top, 0) },
		"honest stamp between them":      func(d *record.Document) { rt.Stamp(f, d, town, top, 1) },
		"forged stamp after both":        func(d *record.Document) { rt.Stamp(f, d, town, top, 2) },
		"forged stamp beyond the board":  func(d *record.Document) { rt.Stamp(f, d, town, top, 9) },
		"forged order without a stamp":   func(*record.Document) {},
		"forged stamp by its own office": func(d *record.Document) { rt.Stamp(f, d, town, town, 0) },
		"forged stamp for another town":  func(d *record.Document) { rt.Stamp(f, d, other, top, 0) },
		"forged stamp before it was signed": func(d *record.Document) {
			signatures := d.Signatures
			d.Signatures = nil
			rt.Stamp(f, d, town, top, 0)
			d.Signatures = signatures
		},
	} {
		desk := rt.NewDesk(f, town, 0)
		order := desk.Delegation()
		stamp(&order.Document)
		n, dir := deskDay{late: [2][]*record.Order{{order, desk.Registration(34)}}}.publish(t), archiveDir(t, "../desks/"+name)
		n.Seat(second, town)
		must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
		report := recount(t, must.Get(audit.OpenArchive(dir)))
		if strings.HasPrefix(name, "honest") {
			// The keeper may not have heard of the replacement, and a thief may have signed before it.
			if wantFindings(t, report); !isNoted(report, "had signed 1 of the documents") || len(report.ByReplaced) != 1 {
				t.Errorf("%s: the notes are %q, and the documents of the replaced key %q", name, report.Notes, report.ByReplaced)
			}
		} else if !report.Wrong() || !strings.Contains(report.Findings[0].Detail, "a replaced official") {
			t.Errorf("%s: the findings are %v", name, report.Findings)
		}
	}
}

func TestTheAuditListsWhatAReplacedOfficialSignedInAVoteWithoutStamps(t *testing.T) {
	t.Parallel()
	const town, top = 0, 1
	spec := federationtest.Flat(40)
	spec.Version = federation.LodgingVersion
	f := federationtest.New(spec)
	n, box := publictest.Start(t, f), record.NewBox(f.Manifest, town, 0)
	box.Order(rt.NewDesk(f, town, 0).Delegation())
	n.SealLog(box.Seal())
	n.SealParent(top, 0)
	n.Seat(federationtest.Succeed(f.Manifest.FirstBoard(top), 0, federationtest.Successor(0), f.Officials[top][1:]...), top)
	report := recount(t, n.Client())
	if wantFindings(t, report); !isNoted(report, "had signed 1 of the documents") || len(report.ByReplaced) != 1 || !strings.Contains(report.ByReplaced[0], "signature 0 ") {
		t.Errorf("the notes are %q, and the documents of the replaced key %q", report.Notes, report.ByReplaced)
	}
}
