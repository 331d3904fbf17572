package replica_test

// These bugs are in the keepers' copies, in fetching those, and in the order that leaves out a keeper.
func init() {
	const lostItsLog = "TestOfficeThatHasLostItsLog"
	plantedBugs = append(plantedBugs, []struct{ name, file, old, new, test string }{
		{"a start ignores the keepers' entry", "recovery.go", "if r.horizonToReach().IsBeyond(r.recovery.goal)", "if false", "TestRebuildNeverGivesUp"},
		{"a start does not wait for keepers", "recovery.go", "loss == \"\" && (!r.needsKeepers() ||", "loss == \"\" && (true ||", lostItsLog},
		{"empty disks trust an empty keeper", "recovery.go", "if r.hasLostMajority() &&", "if false &&", "TestOfficeThatIsWipedWithAKeeperWaits"},
		{"a keeper answers before its sync", "../keeper/keeper.go", "\tc.working = b\n", "_ = c.shelf.serve(b)\nc.state = c.shelf.state()\nk.answer(c, b)\nc.working = b\n", "TestKeeperAnswersOnlyAfter"},
		{"a keeper waits for its own office", "raft.go", "r.keeper.Flush()", "if r.recovery == nil { r.keeper.Flush() }", "TestFederationComesBack"},
		{"a replaced keeper says zero", "../keeper/first.go", "Known: c.Unused", "Known: true", "TestKeepersThatForget"},
		{"a rebuild gives up a note without a reading", "rebuild.go", "s.answered, s.known, s.reached = false, false, ", "s.reached = ", "TestRebuildNeverGivesUp"},
		{"an abandoned branch replaces a tail", "rebuild.go", "replacesTail && end.Term <= last.Term", "false", "TestAbandonedBranch"},
		{"replaced machines take their office back", "rebuild.go", "t.sureVoters.Len() < r.majority() ||", "true ||", "TestReplacedMachines"},
		{"an order excuses a missing replica too", "../keeping/quorum.go", "d == Shallow && isRead(", "isRead(", "TestOfficeStartsAfterABlackoutWithout"},
		{"an order outweighs a keeper that has more", "order.go", "With(s.office, true)", "With(s.office, false)", "TestMistakenOrder"},
		{"an order holds for any occasion", "order.go", "case occasion != r.Occasion():", "case false:", "TestCopyOfAnOrder"},
		{"an order leaves later terms behind", "recovery.go", "\tr.passUnknownTerms()", "", "TestChainThatAnOrderAbandoned"},
		{"an order outlasts its keeper's return", "consent.go", "r.endNeedlessOrders()", "", "TestOrderEndsOnceItsKeeperIsBack"},
		{"a list excuses a keeper that may be back", "../keeping/quorum.go", "case unheard == 0,", "case unheard >= 0,", "TestStartWaitsForAKeeperThatMay"},
		{"an order excuses a keeper that it does not name", "../keeping/quorum.go", "case listed&^r.Panel.MajorityOffices(heard) != 0:", "case false:", "TestOrderForOneOfFour"},
		{"a left-out office gives the second copy", "../keeping/quorum.go", "return r.hasCopies(holders) &&", "r.LeftOut = LeftOut{}\nreturn r.hasCopies(holders) &&", "TestNoEntryRestsOnAKeeperOffice"},
		{"a left-out keeper makes a majority", "../keeping/quorum.go", "holders&^list.Keepers", "holders", "TestNoEntryRestsOnAKeeperThat"},
		{"a start skips a dark keeper", "../keeping/quorum.go", "heard = r.withoutBlankOffices(heard)", "heard = r.withoutBlankOffices(heard) | r.Panel[0]", "TestStartWaitsForADarkKeeper"},
		{"a keeper is assured before it is refilled", "assure.go", "holds.Compare(s.doubt.sent) >= 0", "true", "TestRestoredKeeperIsNotAssured"},
		{"a public key vouches for entries", "rebuild.go", "r.log.keys.Public &&", "false &&", "TestKeeperCannotForge"},
	}...)
}
