# A refill that took over 30 s never ended

**Found by** a model that had not written the code, on real processes.

**How it showed.** A keeper office came back to a log of 27 MB, which the town's uplink of 5 Mbit/s carries in 44 s. After 171 s it still had no copy. The town had sent 180 MB, and changed its leader six times. With two keepers, one of them emptied, it saved nothing more.

**Cause.** Two rules fed each other. The refill filled the leader's link, and a leader whose link is full hands over. The keeper held the whole refill as a draft, and cut that off to store the next term's claim. A follower's log made its leader hand over in the same way.

**Fix.** Either half would end this case, and both are made. The time for which a leader's link has been full counts only between the pieces of refills. And a draft of 256 KiB or more outlasts a claim and a restart. [refills.md](../refills.md) has the design.

**What failed on the way.** The last append to a follower did not count as part of its refill, and unseated the leader after 72 s. The test of resuming then showed another waste: a new leader went by where a copy had ended when it last asked, and sent 4 MiB that the keeper had. It now waits for the answer to its claim, unless the keeper lacks only the new entry.

**Cost.** The copy's file has a new kind of record, so only votes under manifest 7 resume. If a long draft turns out wrong and the power fails just while it is cut off, the copy counts as damaged until the next note. A leader whose link is full for another reason stays for as long as pieces of a refill are on their way.

**Tests.** `replica.TestRefillOverAThinUplinkUnseatsNoLeader`, `TestNeededRefillOverAThinUplinkUnseatsNoLeader`, `TestRefillGoesOnAfterAnElectionAndAfterTheKeepersRestart` and `keeper.TestLongDraftOutlastsClaimsAndPowerCuts` fail without the fix. `keeper.TestLongRubbishUsesUpNoRoom` and `TestNoMishapLosesAClaimUnnoticedWhileADraftIsCut` guard what it could have broken.
