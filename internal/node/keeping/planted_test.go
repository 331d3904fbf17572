package keeping

import (
	"testing"

	"referendum/internal/lab/planted"
)

// The package replica plants more bugs here, which whole offices must notice. A second rule hides each of these from those tests.
var plantedBugs = []struct{ name, file, old, new, test string }{
	{"a keeper accepts an earlier term", "memory.go", "n.Term > m.Claim.Term", "n.Term > 0 && n.Term != m.Claim.Term", "TestTermBelongs"},
	{"a keeper grants a term twice", "memory.go", "n.Term > m.Claim.Term", "n.Term >= m.Claim.Term", "TestTermBelongs"},
	{"a light certificate lacks a replica", "certificate.go", "agreed.Len() < j.replicas()", "agreed.Len() < 2", "TestLightCertificateNeeds"},
	{"a peer's acknowledgement is not checked", "certificate.go", "c.Incarnation); err != nil", "c.Incarnation); err != nil && false", "TestLightCertificateNeeds"},
	{"a fork is settled without a reading", "mandate.go", "j.Panel.meetsEveryNote(log.Lists.LeftOut(), backers, Shallow)", "backers != 0", "TestWhichMandatesSuffice"},
	{"a leader may settle its own fork", "mandate.go", "With(lastLeader, false) != 0", "With(lastLeader, true) != 0", "TestWhichMandatesSuffice"},
	{"an office that is left out holds a note", "quorum.go", "(p.WholeOffices(holders) & listed)", "p.WholeOffices(holders)", "TestLeftOutOfficeAddsNothing"},
	{"an office that is back stands in for one of two", "quorum.go", "p.Offices() &^ list.Offices\n\tmajorities", "p.Offices()&^list.Offices | p.WholeOffices(holders)\n\tmajorities", "TestLeftOutOfficeAddsNothing"},
	{"a replacement leaves the old leader a keeper", "election.go", "r.IsRead(holders, r.readingDepth(e))", "basis == Fence", "TestWhenAnElectionCounts"},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			binary := planted.Build(t, planted.Patch{File: "internal/node/keeping/" + bug.file, Old: bug.old, New: bug.new})
			if _, failed := planted.FirstLineWith(t, "--- FAIL", binary, "-test.run", bug.test); !failed {
				t.Errorf("%s passes", bug.test)
			}
		})
	}
}
