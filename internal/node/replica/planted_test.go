package replica_test

import (
	"testing"

	"referendum/internal/lab/planted"
)

// plantedBugs each take out one rule of recovery, and name the test that must notice.
var plantedBugs = []struct{ name, file, old, new, test string }{
	{"a bare majority commits", "consent.go", "slices.Min(t.synced))", "slices.Sorted(slices.Values(t.synced))[len(t.synced)/2])", "TestBareMajorityNeedsTheWitnesses"},
	{"a bare majority elects", "consent.go", "len(votes) == len(r.peers)", "true", "TestBareMajorityNeedsTheWitnesses"},
	{"a candidate ignores the witnesses' entry", "consent.go", " || r.lacksWitnessed()", "", "TestNoteThatComesBeforeAnElectionStopsIt"},
	{
		"witnesses hear of no entry", "words.go", "&& !r.log.history.holds(n.position)", "",
		"TestRestoredOffice",
	},
	{"recovery ignores the witnesses' entry", "recovery.go", "goal.compare(r.panel.floor) < 0", "goal.index > 1<<60", "TestRestoredOffice"},
	{"recovery does not wait for witnesses", "recovery.go", "r.heardWitnesses() ||", "true ||", "TestRestoredOffice"},
	{"recovery leaves a far witness out", "recovery.go", "since >= witnessPatience", "since >= 0", "TestRestoreThatOnly"},
	{"a witness that answers late is not believed", "restore.go", "counted.index > 0", "counted.index > 1<<60", "TestRestoreThatOnly"},
	{"a term may be led twice", "restore.go", "termLeap = 1 << 16", "termLeap = 1", "TestRestoreThatOnly"},
	{"a witness is told before it has answered", "panel.go", "if s.answered && (", "if (", "TestRestoreThatOnly"},
	{"a recovery that misses a peer keeps the term", "recovery.go", "state.term++", "", "TestNoteThatComesBefore"},
	{"ready before a new leader", "recovery.go", "r.readyTerm = state.term", "", "TestNoteThatComesBeforeAnElectionStopsIt"},
	{"a witness accepts an earlier term", "note.go", "n.term > m.claim.term", "n.term > 0 && n.term != m.claim.term", "TestNoteThatComesAfter"},
	{"a witness grants a term twice", "note.go", "n.term > m.claim.term", "n.term >= m.claim.term", "TestTermBelongs"},
	{"a witness answers before its sync", "witness.go", "	w.writing = true\n", "answer()\nw.writing = true\n", "TestWitnessAnswersOnlyAfter"},
	{"a witness waits for its own office", "witness.go", "if w.writing ||", "if r.recovery != nil || w.writing ||", "TestFederationComesBack"},
	{"a replaced witness says zero", "witness.go", "{{known: whole}}", "{{known: true}}", "TestWitnessesThatForget"},
	{"a damaged witness trusts its file", "witness.go", "clear(w.memories)", "", "TestWitnessesThatForget"},
	{"five of nine are a quorum", "panel.go", "(2*len(p.panelists)+2)/3", "len(p.panelists)/2+1", "TestWitnessesThatForget"},
	{"a note's signature is not checked", "panel.go", "r.id.Office); err != nil", "r.id.Office); err != nil && false", "TestWitnessCannotInvent"},
	{"a restarted witness is not told again", "pace.go", "r.remindWitnesses()", "", "TestReplacedWitnessesLearn"},
	{"an official's word lasts", "log.go", "l.vouched = kind", "l.vouched = l.vouched || kind", "TestOfficeOutlivesItsWitnesses"},
	{"a leader counts a twin's acknowledgements", "raft.go", "&& inherits &&", "&& inherits && false &&", "TestProcessThatWakesBehindItsTwin"},
	{"a replica waits for a source that has died", "recovery.go", "rec.tries > 1+rec.abandoned", "false", "TestSourceDiesDuringTheCopy"},
	{"a twin does not give way", "peers.go", "r.superseded = true", "", "TestTwinDoesNoHarm"},
	{"a dead process's message takes its place back", "peers.go", " && shown == p.issued", " && shown != 1", "TestRestartsRaiseNoAlarm"},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			binary := planted.Build(t, planted.Patch{File: "internal/node/replica/" + bug.file, Old: bug.old, New: bug.new})
			if _, failed := planted.FirstLineWith(t, "--- FAIL", binary, "-test.run", bug.test); !failed {
				t.Errorf("%s passes", bug.test)
			}
		})
	}
}
