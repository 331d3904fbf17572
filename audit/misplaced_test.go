package audit_test

import (
	"testing"

	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// These are records that are true in themselves, and published where they do not belong.

func TestVerdictWithTheEvidenceOfAnotherRunOrOffice(t *testing.T) {
	for office, id := range map[int]string{village: "VILLAGE", town: "TOWN"} {
		n := finishedVote(t)
		verdict, evidence := jammedRun(testFederation())
		if office == village {
			verdict.Run[len(verdict.Run)-1] ^= 1
		}
		o := n.Offices[office]
		o.Change(func() { o.Judged, o.Evidence[verdict.Run] = []record.Outcome{verdict}, evidence })
		wantFindings(t, recount(t, n.Client()), "invalid: office "+id+": *is that of another run")
	}
}

func TestVoterWithATokenWhoIsCountedAsNotServed(t *testing.T) {
	f, r := testFederation(), townRuns()[0]
	n, box := publictest.Start(t, f), record.NewBox(f.Manifest, town, federal)
	sealRuns(n, town, r)
	box.Issue(r.batch(0))
	box.NotServed(recordtest.Request(f, town, 5))
	n.SealLog(box.Seal())
	sealRuns(n, village)
	sealRuns(n, island)
	n.SealParent(province, federal)
	n.SealParent(top, federal)
	wantFindings(t, recount(t, n.Client()), "invalid: office TOWN, referendum federal*the request is of a voter who has a token")
}
