package audit_test

import (
	"errors"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// corrected has three voters at its first office who are on paper from the start.
func corrected() *federationtest.Federation {
	return federationtest.New(federationtest.Spec{Offices: []federationtest.Office{
		{ID: "A", Parent: "TOP", Voters: 40, Paper: 3, Reserve: 1}, {ID: "B", Parent: "TOP", Voters: 30}, {ID: "TOP"},
	}})
}

func TestAWithdrawnVoteIsReportedAndLeavesNobodyOutInSilence(t *testing.T) {
	f := corrected()
	audited := func(counted bool) *audit.Report {
		n, box := publictest.Start(t, f), record.NewBox(f.Manifest, 0, 0)
		box.Order(recordtest.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, 2, record.Withdrawal{Reason: "A misprint"}))))
		box.Close(federationtest.Closes, counted)
		n.SealLog(box.Seal())
		sealRuns(n, 1)
		n.SealParent(2, 0)
		return must.Get(audit.Run(t.Context(), n.Client(), audit.Options{}))
	}
	report := audited(false)
	wantFindings(t, report)
	if total := report.Proven()[2]; total.Withdrawn != 40 || total.Paper != 3 || total.Uncounted != 37 || len(report.Changes) != 1 || report.Changes[0].Withdrawn != "A misprint" {
		t.Errorf("the total is %+v, and the changes are %+v", total.Tally, report.Changes)
	}
	wantFindings(t, audited(true), "invalid: office A, referendum federal: the vote was withdrawn")
}

func TestNoOrderGivesAVoterOnPaperACredential(t *testing.T) {
	f := corrected()
	roll := f.Rolls[0]
	amendments := record.NewEntitlements(f.Manifest, 0, 0, roll, nil)
	for place := range roll.Electorate() {
		lost := record.Cancellation{Credential: roll.Key(place), Cause: record.Lost, Replacement: roll.Key(roll.Electorate())}
		err := amendments.Check(must.Get(record.NewCancellation(f.Manifest, 0, lost)))
		if errors.Is(err, record.ErrCannotAmend) != roll.OnPaper(place) || amendments.Entitled(place) == roll.OnPaper(place) {
			t.Errorf("place %d, on paper %v: %v", place, roll.OnPaper(place), err)
		}
	}
}

// M1 has no foreign resident, so its seal of their question is withdrawn for nobody.
func TestAWithdrawnTownWithoutVotersInAQuestionPassesTheAudit(t *testing.T) {
	spec := federationtest.WithClasses(30, 0, 30, 30)
	spec.Referenda[1] = federation.DraftReferendum{ID: "council", Franchise: federation.Franchise{Classes: []int{federationtest.Foreign}}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	for office := range 2 {
		box := record.NewBox(f.Manifest, office, 1)
		box.Order(recordtest.Signed(f, must.Get(record.NewWithdrawal(f.Manifest, 2, record.Withdrawal{Reason: "A misprint"}))))
		box.Close(federationtest.Closes, false)
		n.SealLog(box.Seal())
	}
	n.SealParent(2, 1)
	wantFindings(t, must.Get(audit.Run(t.Context(), n.Client(), audit.Options{Referenda: []int{1}})))
}
