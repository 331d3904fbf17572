package main

import (
	"errors"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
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

func TestARecordThatCannotBeSignedExitsWith3(t *testing.T) {
	f := federationtest.New(federationtest.Spec{Offices: []federationtest.Office{{ID: "A", Parent: "TOP", Voters: 40, Paper: 30}, {ID: "TOP"}}})
	n, box := publictest.Start(t, f), record.NewBox(f.Manifest, 0, 0)
	box.Close(f.Manifest.Referenda[0].Closes, true)
	n.SealLog(box.Seal())
	n.SealParent(1, 0)
	var err error
	printedBy(t, func() {
		err = (&resultsCmd{Format: "record", Language: "en"}).show(t.Context(), results.Live(n.Client()))
	})
	if exit := (exitError{}); !errors.As(err, &exit) || exit != (exitError{"the record of federal cannot be signed until the towns have made their returns", exitNotKnown}) {
		t.Errorf("it ends with %v", err)
	}
}
