# A witness office that came back is not counted

**Found by** a model that switched offices off in turn, on real processes. It is now [a limit](../spare-keepers.md#the-arguments-for-limits).

**How it shows.** Of four offices, town A lacks a replica. C is off for 8 s, so A leaves it out. Then B goes for good, and C comes back. A has two whole witness offices and saves nothing. The top office, which has C and what is left of A, stalls too. The status named only B.

**Cause.** Nothing counts on an office that is left out, and the entry that takes it back must itself count without it. Since [a note may need two offices](witness-office-restored-too.md), that takes both others.

**Why no rule mends it.** Call the top office T. Two histories end alike:

1. A has left C out, and C stays away. A loses power, and replica 0 does not come back. Replicas 1 and 2 start, and read B and T. The guarantees say that they go on.
2. A has left C out. Replica 2 and B are cut off, and C is back. Replicas 0 and 1 count an entry, with notes at C and T. Then 0 and C are away, and replica 1 and T are put back to before the entry. Replicas 1 and 2 start, and read B and T.

Those who answer have the same bytes in both. So they wait in the first, or the entry does not count in the second, or it is lost. That holds for any entry, so it does not help to let only the one that takes C back count more easily: what follows it is lost with it.
The top office's stall is that of [single witnesses](../limits.md): its note would rest on a majority of A, which a reading can meet in one old disk.

**What was tried.** Both made the marked test pass.

- Counting C as the second office, beside one that was not left out. In the simulator the second history then lost its entry. That is now a planted bug.
- Leaving out no office of three. The first history then stalled for good, as did a plain power cut long after C had gone. That takes fewer faults than this bug.

Not built: a list that also names the missing replica, so that only a start beside that replica needs C. It would mend this order of faults and no other, and [lists of followers](../witness-rule.md#what-failed-on-the-way) have stalled offices before.

**What changed.** The status now also names the witnesses who are back and do not count. The stall ends when B is back, or A's replica, even on an empty disk.

**Tests.** `replica.TestKeeperOfficesThatFailInTurnStallUntilTheSecondIsRebuilt` has the stall and its end. `replica.TestEntryDoesNotCountOnAWitnessOfficeThatARestartDoesWithout` plays the second history, and fails with either attempt.
