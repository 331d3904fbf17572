package audit_test

import (
	"fmt"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

const counterProposal, tieBreak = int(federation.CounterProposal), int(federation.TieBreak)

// newGroupVote has certified its three questions. A has carried the initiative and rejected the counter-proposal, and leads
// the tie-break by 2. In B, which has 10 voters, five ballots are unopened, or else the vote is withdrawn.
func newGroupVote(t *testing.T, withdrawn bool) (v paperVote) {
	offices := []federationtest.Office{{ID: "TOP"}, {ID: "P", Parent: "TOP"}, {ID: "A", Parent: "P", Voters: 70, Paper: 60}, {ID: "B", Parent: "P", Voters: 10}}
	if !withdrawn {
		offices[village].Paper = 5
	}
	v.Network = publictest.Start(t, federationtest.New(federationtest.WithGroup(federationtest.Spec{Offices: offices})))
	sealRuns(v.Network, town)
	for referendum, first := range []uint64{55, 5, 31} {
		box := record.NewBox(v.Manifest, village, referendum)
		if withdrawn {
			box.Order(rt.Signed(v.Federation, must.Get(record.NewWithdrawal(v.Manifest, village, record.Withdrawal{Reason: "A misprint"}))))
			box.Close(v.Manifest.Referenda[referendum].Closes, false)
			box.Weigh(10)
		}
		v.SealLog(box.Seal())
		v.SealParent(province, referendum)
		v.SealParent(top, referendum)
		if v.fileIn(referendum, rt.PaperCount(v.Federation, "A", first, 60-first)); !withdrawn {
			v.fileIn(referendum, rt.Uncounted(v.Federation, "B", 5, ""))
		}
		v.File(rt.Certified(v.Federation, must.Get(v.draftCertificate(t, referendum)).Certificate))
	}
	return v
}

func (v paperVote) fileIn(referendum int, figures record.Figures) {
	figures.Referendum = referendum
	v.file(figures)
}

// wantGroup holds the audit and the results to the same outcome of the group, and the same ground of its tie-break.
func (v paperVote) wantGroup(t *testing.T, name, want string) {
	t.Helper()
	_, report := v.audit(t, "honest, "+name)
	wantFindings(t, report)
	seal := v.Offices[top].Referenda[tieBreak].Seal.Seal
	paper, _ := report.Paper(seal)
	_, ground := paper.Decide(v.Manifest, seal).Stated()
	group, r := report.Groups(v.Manifest)[v.Manifest.Groups[0].ID], v.result(t, top)
	for reader, got := range map[string]string{
		"audit":   fmt.Sprint(group.Adopted, " ", group.Certified, " ", ground, " ", paper.Certificate != nil),
		"results": fmt.Sprint(r.Group.Adopted, " ", r.Group.Binding, " ", r.Outcome.Ground, " ", r.Outcome.Certified),
	} {
		if got != want {
			t.Errorf("%s: the %s gives %q, want %q", name, reader, got, want)
		}
	}
}

func (v paperVote) result(t *testing.T, office int) *results.Result {
	return must.Get(results.NewReader(results.Live(v.Client())).Patient().Read(t.Context(), tieBreak, office, results.Alone))
}

// The second verifier reads these archives too.
func TestTheAuditOfPaperNeedsATieBreakJustWhileBothTextsPass(t *testing.T) {
	t.Parallel()
	for withdrawn, want := range map[bool][2]string{
		false: {"awaits_paper false awaits_paper false", "those of B must be counted"},
		true:  {"withdrawn false withdrawn false", "the vote was withdrawn"},
	} {
		v := newGroupVote(t, withdrawn)
		v.wantGroup(t, fmt.Sprint("with a needless tie-break ", withdrawn), "initiative true not_needed true")
		if local := v.result(t, town).Outcome; local.Ground != "carried" {
			t.Errorf("A, whose ballots are all counted, has the ground %s", local.Ground)
		}
		v.fileIn(counterProposal, rt.Revised(rt.PaperCount(v.Federation, "A", 55, 5), 2))
		v.File(rt.Certified(v.Federation, must.Get(v.draftCertificate(t, counterProposal)).Certificate))
		v.wantGroup(t, fmt.Sprint("with a tie-break that has become needed ", withdrawn), want[0])
		if _, err := v.draftCertificate(t, tieBreak); !strings.Contains(fmt.Sprint(err), want[1]) {
			t.Errorf("certifying the tie-break gives %v, want %q", err, want[1])
		}
	}
}
