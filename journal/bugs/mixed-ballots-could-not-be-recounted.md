# Mixed ballots could not be recounted across the floor

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A joint count fell below the floor when three ballots were contested, and a guest's ballots turned out to reach it. Both true recounts were refused. A mistyped count between two others hid a late envelope from the command's check.

**Cause.** The rules took it that each town could still count alone, and the check looked only at the last count.

**Fix.** The district takes a recount of the same towns below the floor if those ballots can matter. A guest of any size can keep its host in a recount. The check takes the last count that is too close.

**Cost.** None that is known.

**Test.** `audit.TestTheAuditOfPaperTakesAJointRecountBelowTheFloorOnlyIfItMatters`, `canvass.TestAGuestThatTurnsOutToReachTheFloorKeepsItsHost` and `TestAMistypedCountBetweenTwoHidesNoLateEnvelope`.
