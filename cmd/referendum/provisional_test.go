package main

import (
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
)

func TestTheAuditCallsAResultProvisionalBeforeItsFirstReturn(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Spec{Offices: []federationtest.Office{{ID: "A", Parent: "TOP", Voters: 40, Paper: 3}, {ID: "TOP"}}})
	n, box := publictest.Start(t, f), record.NewBox(f.Manifest, 0, 0)
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	seal := n.SealParent(1, 0)
	var text strings.Builder
	if printPaper(&text, f.Manifest, seal.Seal, must.Get(audit.Run(t.Context(), n.Client(), audit.Options{}))); !strings.Contains(text.String(), "PROVISIONAL") {
		t.Errorf("the audit says:\n%s", &text)
	}
}
