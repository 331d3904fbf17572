# A false `--without-orders` gave the dead a letter

**Found by** a model that had not written the code, and listed as *correction-misses-a-cancellation* since 0.9.0.

**How it showed.** A town's replicas had run on other hosts, and were switched off. The organiser and the town both gave the option.

**Cause.** Silence was taken for "it never ran". [The last attempt](without-orders-for-a-running-office.md) stopped because a burnt office would block everybody. But a town that still has its secrets gets its log back from its keepers, and one that has lost them makes new keys, which need no option.

**Fix.** `init` and `deploy hosts` take the option only if most replicas of each of the town's old keepers say that they never had an entry of its log. A keeper that has lost its copy does not say so. The town's own disks are still searched, since keepers can be started anew.

**Cost.** Once a town has run `init`, its keepers must run the old vote before that is corrected, even if nobody had started it. A town that has lost its machines must be rebuilt first. If a keeper can never run, the town makes new keys, and then only its officials' word says that it had no orders.

**Tests.** `TestAFalseWithoutOrdersGivesTheDeadNoLetter`, which failed as a marked test, and `TestKeepersBearOutThatATownNeverRan`.
