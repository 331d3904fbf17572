# Behind a queue a leader sent its log to every keeper by itself

**Found by** a model that had not written the code, in the sockets of a city's leader on twelve machines.

**How it showed.** The leader sent 13 to 14 MB a second for a log that grew by under 1 MB. Its entries took 2 to 5 s to count, at round trips of 0.05 to 0.5 s.

**Cause.** When the quorum is late, a note goes to all 18 keepers. One behind a queue passes nothing on, so each copy crossed the leader's link. Only keepers that had been away were paced, and none of those if the office needed any one of them.

**Fix.** One rule replaces that: where a link is short, every keeper that the quorum can do without is paced, but for enough that any one more may fail. The leader spares the furthest behind first, so the same keepers stay in the quorum (`keeper/spare.go`). Which entries count is unchanged.

**Cost.** While a queue lasts, only ten to twelve keepers have the newest entries, where all used to be at most about 10 s behind. If several of those then fail, a spare may first have to be sent what it lacks.

**What failed on the way.** The first rule had no slack, and one slow keeper stopped a town for 50 s. We also feared that a keeper which is late for a moment would be held back in favour of a spare that is far behind, and wrote a rule against that. No test could tell the two apart, so the rule was dropped.

**Tests.** In `replica.TestBehindAQueueOnlyAQuorumOfKeepersIsKeptUpToDate` the log leaves the office 17.5 times without the fix. The test allowed ten at first, and twelve since the slack. `TestBehindAQueueNoEntryWaitsForASpareBecauseOneKeeperFails` fails without that slack.
