package audit_test

import (
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	rt "referendum/record/recordtest"
)

// The second verifier reads this archive too.
func TestTheAuditOfPaperTakesSealsThatNameAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	v := paperVote{Network: publictest.Start(t, federationtest.New(paperSpec()))}
	box, _ := rt.FilledBox(v.Federation, town, 0, 0)
	box.AcceptLoss()
	v.SealLog(box.Seal())
	sealRuns(v.Network, village)
	v.SealParent(province, 0)
	v.seal = v.SealParent(top, 0)
	_, report := v.audit(t, "honest, with a town that has accepted a loss")
	if wantFindings(t, report); !slices.Equal(v.seal.LossAt, []int{town}) {
		t.Errorf("the total names %v", v.seal.LossAt)
	}
}
