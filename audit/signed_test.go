package audit_test

import (
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/shuffle"
)

func TestReceiptsOfARunThatTheLogLacks(t *testing.T) {
	logged := townRuns()[0]
	for name, c := range map[string]struct {
		run      shuffle.RunID
		signers  int
		findings []string
	}{
		"the run is there":       {run: logged.batch(local).Run, signers: 2},
		"one replica accuses":    {run: shuffle.RunID{9}, signers: 1},
		"a majority's signature": {shuffle.RunID{9}, 2, []string{"invalid: office TOWN, referendum local: gave receipts for run 09"}},
	} {
		t.Run(name, func(t *testing.T) {
			n := finishedVote(t, logged)
			bundle := record.Bundle{Run: c.run, Lanes: n.Manifest.Offices[town].LanesOf(local)}
			statement := federation.Statement{Office: town, Body: bundle.Body()}
			for i := range c.signers {
				statement.Signatures = append(statement.Signatures, n.Signer(town, i).Statement(record.PurposeReceipt, statement.Body).Signatures...)
			}
			o := n.Offices[town]
			o.Change(func() { o.Referenda[local].Signed = []federation.Statement{statement} })
			wantFindings(t, recount(t, n.Client()), c.findings...)
			wantFindings(t, recount(t, must.Get(audit.OpenArchive(download(t, n.Client())))), c.findings...)
		})
	}
}
