package audit_test

import (
	"slices"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestASecondClosingAtAHolderIsFoundAndArchived(t *testing.T) {
	n := finishedVote(t, townRuns()...)
	opening, holders := n.Offices[town].Referenda[local].Opening, n.Manifest.Holders(town)
	other := *opening.Closing
	other.Saved--
	for i, closing := range []*record.Closing{opening.Closing, recordtest.Warrant(n.Federation, opening.Keys, other).Closing} {
		wantFindings(t, recount(t, n.Client()))
		holder := n.Offices[holders[i]]
		holder.Change(func() { holder.Records = []*record.Closing{closing} })
	}
	for _, source := range []audit.Source{n.Client(), must.Get(audit.OpenArchive(download(t, n.Client())))} {
		wantFindings(t, recount(t, source), "invalid: office TOWN, referendum local: signed two different closings")
	}
}

func TestAShareFromABackupIsNoted(t *testing.T) {
	n := finishedVote(t, townRuns()...)
	office, holder := n.Offices[town], n.Manifest.Holders(town)[0]
	office.Change(func() {
		opening := office.Referenda[local].Opening
		hash := opening.Closing.Hash(n.Manifest)
		opening.Recovered, opening.Records = true, []federation.Statement{n.Signer(holder, 1).Statement(record.PurposeRecovery, hash[:])}
	})
	report := recount(t, n.Client())
	wantFindings(t, report)
	if !slices.ContainsFunc(report.Notes, func(note string) bool { return strings.Contains(note, n.Manifest.Offices[holder].ID+" helped decrypt") }) {
		t.Errorf("the notes are %q", report.Notes)
	}
}
