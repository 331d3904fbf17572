package audit_test

import (
	"os"
	"path/filepath"
	"testing"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// Each false record in this file has the very bytes of one that could be honest.

func TestAnArchiveThatWasPutBackDoesNotPass(t *testing.T) {
	known.Bug(t, "archive-has-no-date", "the earlier result passes")
	dir := withOlderTotal(t, "put back")
	must.Do(os.Remove(filepath.Join(dir, "offices/TOP/referenda/federal/book/0-5")))
	if len(recount(t, must.Get(audit.OpenArchive(dir))).Findings) == 0 {
		t.Error("the earlier result passes")
	}
}

func TestOnlyTheTrueSplitOfASharedBoxPasses(t *testing.T) {
	known.Bug(t, "shared-box-audited-as-a-sum", "two splits pass")
	passes := func(inHamlet uint64) bool {
		v := newPaperVote(t, paperSpec())
		hamlet := rt.Uncounted(v.Federation, "H", inHamlet, "A")
		v.file(hamlet, rt.Hosting(rt.PaperCount(v.Federation, "A", 60, 0, 0), hamlet))
		return len(recount(t, v.Client()).Findings) == 0
	}
	if passes(4) && passes(7) {
		t.Error("two splits pass for one roll")
	}
}

func TestAnOrderThatAReplacedOfficialSignedTooLateIsFound(t *testing.T) {
	known.Bug(t, "signature-has-no-date", "the late signature passes")
	const top = 2
	f := deskFederation()
	n := deskDay{}.publish(t)
	n.Seat(federationtest.Succeed(f.Manifest.FirstBoard(top), 0, federationtest.Successor(0), f.Officials[top][1:]...), 0)
	n.Offices[0].Change(func() { n.Offices[0].Referenda[0].LateOrders = []*record.Order{rt.NewDesk(f, 0, 0).Delegation()} })
	if report := recount(t, n.Client()); isNoted(report, "replaced keys had signed 1") && !report.Wrong() {
		t.Error("the late signature passes")
	}
}
