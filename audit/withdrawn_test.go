package audit_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// C, with 40 voters, was withdrawn and has then failed. The second verifier reads these archives too.
func TestTheAuditOfPaperKeepsTheWithdrawalOfAFailedTown(t *testing.T) {
	t.Parallel()
	for _, version := range []int{federation.LineageVersion, federation.Version} {
		for forYes, want := range map[uint64]string{40: record.WasWithdrawn, 60: "carried"} {
			spec := paperSpec()
			spec.Version = version
			v := paperVote{Network: publictest.Start(t, federationtest.New(spec))}
			sealRuns(v.Network, town)
			sealRuns(v.Network, village)
			v.SealParent(province, 0)
			v.seal = v.SealParent(top, 0, island)
			returns := v.returns(forYes, 10)
			v.file(returns[:3]...)
			book, count := v.published(top).Book, rt.Returned(v.Federation, returns[3])
			if err := book.Judge(count, v.seal, nil); !errors.Is(err, record.ErrWithdrawn) {
				t.Errorf("the count of the withdrawn town gives %v", err)
			}
			c, err := book.Certify(v.seal, "C has failed")
			if err == nil {
				v.File(rt.Certified(v.Federation, c))
			}
			_, report := v.audit(t, fmt.Sprint("honest, with a withdrawn town that has failed ", version, " ", want))
			wantFindings(t, report)
			paper, _ := report.Paper(v.seal.Seal)
			_, ground := paper.Decide(v.Manifest, v.seal.Seal).Stated()
			if ground != want || paper.Certified != (want == "carried") || !strings.Contains(fmt.Sprint(report.Notes), "WITHDRAWN") {
				t.Errorf("with %d for yes the ground is %s, certifying gives %v, and the notes are %q", forYes, ground, err, report.Notes)
			}
			v.File(count)
			if _, report := v.audit(t, fmt.Sprint("forged, with the count of a withdrawn town that has failed ", version, " ", want)); !report.Wrong() {
				t.Error("the count of the withdrawn town has passed")
			}
		}
	}
}

// The village B has told only the district of its withdrawal. Its province has recorded it as failed, and takes its count.
func TestTheAuditOfPaperFindsAWithdrawnTownsCountThatItsProvinceTook(t *testing.T) {
	t.Parallel()
	v := paperVote{Network: publictest.Start(t, federationtest.New(paperSpec()))}
	sealRuns(v.Network, town)
	v.SealParent(province, 0)
	v.seal = v.SealParent(top, 0, village)
	f, h := v.Federation, rt.Uncounted(v.Federation, "H", 4, "A")
	v.file(h, rt.Hosting(rt.PaperCount(f, "A", 60, 0, 0), h), rt.Via(rt.PaperCount(f, "C", 30, 0, 0), top), rt.Via(rt.Uncounted(f, "B", 5, ""), province))
	if _, err := v.published(top).Book.Certify(v.seal, "B has failed"); !strings.Contains(fmt.Sprint(err), "withdrawn in B") {
		t.Errorf("certifying gives %v", err)
	}
	if _, report := v.audit(t, "forged, with a count that passed a withdrawal by"); !strings.Contains(fmt.Sprint(report.Findings), "withdrawn in B") {
		t.Errorf("found %q", report.Findings)
	}
}
