package replica_test

import (
	"testing"

	"referendum/internal/lab/planted"
)

// plantedBugs each take out one rule of recovery, and name the test that must notice.
var plantedBugs = []struct{ name, file, old, new, test string }{
	{"a majority commits", "consent.go", "r.certify()", "t.keptIndex = r.panel.told.Index", "TestNothingCountsWithout"},
	{"a majority elects", "../keeping/election.go", "this term.\n\t\treturn false", "this term.\n\t\treturn true", "TestNothingCountsWithout"},
	{"a candidate ignores the keepers' entry", "consent.go", "r.panel.horizon.IsBeyond(r.log.History().Last())", "false", "TestOneSoundKeeperStopsACandidate"},
	{"a candidate ignores a fence", "../keeping/election.go", "case e.BehindFence:", "case false:", "TestUnanimousVotesOfDeadProcesses"},
	{"a unanimous election passes a fence", "../keeping/election.go", "case e.BehindFence:", "case e.BehindFence && !unanimous:", "TestUnanimousVotesOfDeadProcesses"},
	{"an unsure vote is no fence", "../keeping/election.go", "Sure.Len() >= majorityOf(e.Replicas)", "Sure.Len() >= 0", "TestUnanimousVotesOfDeadProcesses"},
	{"one running peer rules out a restore", "../keeping/start.go", "unsure.Len() >= majorityOf(replicas)", "unsure.Len() == replicas", "TestRestoredMajority"},
	{"a reading needs no office in full", "../keeping/quorum.go", "(p.WholeOffices(heard) & listed).Len() >= int(d)+spare", "heard != 0", "TestOneOldDiskInEveryOffice"},
	{"a reading leaves an office out", "../keeping/quorum.go", "return r.Panel.meetsEveryNote(out, heard, d) && r.Panel.outlastsAnOperator(out, heard)", "return r.Panel.WholeOffices(heard) != 0", "TestRestoreThatOnly"},
	{"no keeper is left out", "../keeping/lists.go", ">= int(Deep)", ">= 0", "TestMinorityDead"},
	{"a keeper that is left out holds a note", "../keeping/quorum.go", "&^list.Keepers", "", "TestKeeperThatIsLeftOut"},
	{"a recovery that misses a peer keeps the term", "recovery.go", "state.Term++", "", "TestNoteThatComesBefore"},
	{"ready before a new leader", "recovery.go", "r.sureFrom = state.Term", "", "TestNoteThatComesBeforeAnElectionStopsIt"},
	{"ready before its log is applied", "raft.go", " && r.isCrossChecked()", "", "TestNoReplicaIsReady"},
	{"a restarted replica overlooks the end of its own log", "recovery.go", "r.readyGoal = rec.goal", "", "TestOneOldDiskEndsTheWaitBesideAnEmptyKeeper"},
	{"a note's signature is not checked", "panel.go", "CheckRemembered(n); err != nil", "CheckRemembered(n); err != nil && false", "TestKeeperCannotInvent"},
	{"a restarted keeper is not told again", "pace.go", "r.remindKeepers()", "", "TestReplacedKeepersLearn"},
	{"a replica waits for a source that has died", "copy.go", "silence > backOff(", "false && silence > backOff(", "TestSourceDiesDuringTheCopy"},
	{"a leader counts a twin's acknowledgements", "raft.go", "&& inherits &&", "&& inherits && false &&", "TestLeaderDoesNotCount"},
	{"one office holds a majority's note", "../keeping/quorum.go", "\treturn r.hasCopies(holders)", "return r.Panel.WholeOffices(holders) != 0 || r.hasCopies(holders)", "TestEntryOutlivesTheRestoreOfAKeeper"},
	{"two keeper offices of six have the only copies", "../keeping/quorum.go", "Len() < min(needed, countedOn.Len())", "Len() < min(needed, 1)", "TestNoEntryRestsOnTheKeepersOfTheOfficesOwn"},
	{"two of six keepers are left by silence", "../keeping/panel.go", "MostOwnKeepers + 1", "MostOwnKeepers", "TestNoEntryRestsOnTheKeepersOfTheOfficesOwn"},
	{"an order excuses every silent keeper", "../keeping/quorum.go", "(r.Silent|r.Late)&r.Skipped", "(r.Silent|r.Late)&(r.Skipped*0xff)", "TestHalfOfFourKeepersThatAreLeftOfSix"},
	{"a plain order drops entries", "recovery.go", "skipped &= r.orders.atALoss", "", "TestOrdersThatCameEarly"},
	{"a restart forgets a loss", "copy.go", "state.Whole = !r.owesLossMark", "state.Whole = true", "TestRestartBeforeTheElection"},
	{"a loss leaves no mark", "mandate.go", ", AcceptsLoss: r.owesLossMark", "", "TestOfficeThatAcceptsALoss"},
	{"a candidate with every vote waits for more", "votewait.go", "return slices.Contains(r.consent.votes, nil)", "return slices.Contains(r.consent.votes, nil) || true", "TestOfficeWhoseCandidateHasEveryVote"},
	{"three of six keepers hold a note", "../keeping/quorum.go", "copies+Spare(countedOn)", "copies", "TestNothingCountsAtThreeOfSix"},
	{"four of six keepers are a reading", "../keeping/quorum.go", "max(0, Spare(listed)-1)", "Spare(listed)", "TestOperatorsRestoreWaits"},
	{"an order lets two of six keepers hold a note", "../keeping/quorum.go", "listed.Len()) + spare", "listed.Len())", "TestNoOrderLetsAnEntryCountAtTwoOfSix"},
	{"a majority that needed a reading is sure", "recovery.go", "r.doubtful = r.needsKeepers()", "", "TestOfficeWhoseCandidateHasEveryVote"},
	{"an empty keeper is evidence", "recovery.go", "office&filled == 0", "false", "TestTwoEmptyDisksWait"},
	{"one office in full is read for a missing peer", "../keeping/quorum.go", "listed).Len() >= int(d)", "listed).Len() >= 1", "TestEntryOutlivesTheRestoreOfAKeeper"},
	{"the only keeper is read for a missing peer", "../keeping/quorum.go", "listed.Len() < int(d)", "listed == 0", "TestEntryOutlivesTheRestoreOfItsOnly"},
	{"an outdated process's ticket is answered", "peers.go", "outdated && kind == kindTicket:", "outdated && kind == kindTicket && known[from].tenure == r.tenures[from].tenure:", "TestOutdatedProcess"},
	{"a start does not call its keepers", "recovery.go", "if rec.tries > 0 { //", "if false { //", "TestOfficeSaysAtOnce"},
	{"a follower believes a commit index", "follow.go", "min(m.GetCommit(), r.countedIndex())", "m.GetCommit()", "TestLyingLeaderForksNothing"},
	{"a report is not checked", "../keeping/report.go", "FindFalseReport(reports) >= 0", "FindFalseReport(reports) < -1", "TestLyingLeaderForksNothing"},
	{"any two of four keepers are enough", "../keeping/quorum.go", "d == Deep && !outweighs(", "false && !outweighs(", "TestLyingLeaderForksNothing"},
	{"a term needs no mandate", "../keeping/log.go", "Version < provenVersion", "Version != 0", "TestLyingLeaderForksNothing"},
	{"a light certificate needs no reports", "../keeping/certificate.go", "if log.Leaders.IsEarly(c.Head.Term) && j.mayLackReports(c.Waiver, c.Head.Term, leader) {", "if true {", "TestLiarCannotPretend"},
	{"a restarted replica believes its peers", "raft.go", " && r.isCrossChecked()", "", "TestRestoredReplicaBesideALiar"},
	{"a restarted replica overlooks the keepers' entry", "cross_check.go", "kept.Compare(r.readyGoal) > 0", "false", "TestRestoredReplicaBesideALiar"},
	{"an old testimony is taken", "cross_check.go", "t.Incarnation != r.incarnation || ", "", "TestLiarCannotSpeakForTheKeepers"},
	{"a testimony is not checked", "cross_check.go", "(t.Testimony); err != nil", "(t.Testimony); err != nil && false", "TestLiarCannotSpeakForTheKeepers"},
	{"a testimony's entry is overlooked", "cross_check.go", "r.learnFrom(t.Memory)", "r.learnFrom(r.keeper.Memories()[0])", "TestRestoredReplicaWithoutAnUplink"},
	{"any mandate may be an earlier release's", "../keeping/mandate.go", "!m.isEarly() || ", "", "TestLiarForksNothingByAMandateWithoutReports"},
	{"an earlier release's term goes on", "acks.go", " && !r.log.leaders.IsEarly(term)", "", "TestLiarMakesNothingCountInATerm"},
	{"a leader gives its own waiver", "../keeping/waiver.go", "return w.Replica != leader && ", "return ", "TestLiarCannotPretend"},
	{"a leader takes a peer's word for an order", "waiver.go", "return r.waivers.got.Offices & r.givenUp()", "return r.waivers.got.Offices", "TestLiarCannotGiveAnHonestLeader"},
	{"a unanimous mandate needs no reports", "../keeping/mandate.go", "holders, m.Waiver.Offices))", "holders, m.Waiver.Offices) && false)", "TestLiarCannotPretend"},
	{"a waiver gives up every keeper", "../keeping/waiver.go", "lacking&^waived == 0", "(lacking == 0 || waived != 0)", "TestLiarForksNothingThatAKeeperInReachHas"},
	{"a waiver's offices are not signed", "../keeping/waiver.go", "int(w.Offices))", "0)", "TestLiarForksNothingThatAKeeperInReachHas"},
	{"a mandate's waiver is not checked", "../keeping/mandate.go", "m.Waiver.Offices != 0 && !j.IsWaiver", "false && !j.IsWaiver", "TestLiarCannotWaive"},
	{"a waiver holds for later entries", "../keeping/certificate.go", "!c.isCoveredBy(at) || ", "", "TestWaiverHoldsForNoLaterEntry"},
	{"a vote is not checked", "../keeping/mandate.go", "m.Leader); err != nil", "m.Leader); err != nil && false", "TestLyingLeaderForksNothing"},
	{"a mandate need not cover its voters", "../keeping/mandate.go", "case log.Covers(v.End):", "case true:", "TestLyingLeaderForksNothing"},
	{"a mandate need not cover its keepers", "../keeping/mandate.go", " && log.Covers(r.Head)", "", "TestLyingLeaderForksNothing"},
	{"a list is believed unproved", "../keeping/log.go", "c.Head.Index < log.Lists.Last().Index", "false", "TestLyingLeaderForksNothing"},
	{"a follower drops entries on its leader's word", "branch.go", "Term <= last.Term", "Term < 1", "TestLyingLeaderForksNothing"},
	{"anybody may lead a term", "follow.go", "known && from != leader", "known && leader < 0", "TestFollowerTakesNoEntryFromAnImpostor"},
	{"only the longer side of a fork may stand", "fork.go", "m.Index = &last.Index", "", "TestLyingLeaderForksNothing"},
	{"a mandate goes by the last list alone", "../keeping/mandate.go", "(leftOut.Before, mayLackList", "(leftOut.Last, mayLackList", "TestLyingLeaderForksNothing"},
	{"a mandate goes by the list before alone", "../keeping/mandate.go", "(leftOut.Last, mayHaveList", "(leftOut.Before, mayHaveList", "TestLyingLeaderForksNothing"},
	{"effects of another log are applied", "effects.go", "!r.log.has(saved.Head)", "false", "TestEffectsOfAnotherLog"},
	{"an examination ends unnoticed", "examine.go", "r.settled = false", "", "TestCutsAndKills"},
	{"a read that hangs is not noticed", "raft.go", "r.watchReads()", "", "TestLeaderWhoseReadHangs"},
	{"a twin does not give way", "tenure.go", "r.superseded = true", "", "TestTwinDoesNoHarm"},
	{"a leader never hands over", "handover.go", "case successor == NoLeader && uniter == NoLeader:", "case successor < len(r.peers):", "TestLeaderThatReachesNoKeeper"},
	{"a leader hands over to anyone", "handover.go", " && p.reaches&needs == needs", " && needs != 0", "TestOfficeThatIsCutOffWhole"},
	{"a dead process's message takes its place back", "peers.go", " && shown == p.issued", " && shown != 1", "TestDeadProcessWithAFastClock"},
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
