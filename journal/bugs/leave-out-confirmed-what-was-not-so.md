# `leave-out` and the status said what was not so

**Found by** a model that had not written the code, on real processes. The second row showed when a replaced test got its old timing back.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| "A goes on without B", while A was stalled for want of C | An order was done once the log left its keeper out | The office must also have enough keepers. The status names those that may need an order | `TestStalledOfficeConfirmsNoOrderAndNamesTheOneThatItNeeds` |
| The same words, for a keeper that had just died and was not left out | An order within a minute of an earlier one for that keeper passed for its repeat, and an answer from before the death for the keeper's return | A confirmed order is forgotten, and the answer must be recent | `TestChainThatAnOrderAbandonedReplacesNoLaterEntry`, with 15 s between its rounds |
| A restored town asked to have its keepers started, while all ran and one was empty | The advice had no words for an empty keeper | It says that empty disks end no such wait, and names the office | `TestRebuiltOfficeSaysThatAnEmptyKeeperEndsNoWait` |
| The help promised a mark in the seal for `--accept-loss` | Only a town's seal under manifest 7 has room for one | The help says so, and the command says when there will be none | `TestLeaveOutSaysWhereAnAcceptedLossLeavesNoMark` |

**Cost.** An order for a keeper that is already left out now waits until its timeout, if the office lacks another.
