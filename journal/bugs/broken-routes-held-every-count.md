# Two broken routes, or one lone replica, held back the counts

**Found by** a model that had not written the code, on real processes.

**How it showed.** Two replicas of a province each lost the route to another town, and there was no total although every office worked. So did one town leader that had lost a peer and its parent. One restarted replica of a failed province kept its towns from sealing.

**Cause.** The report that a town's polls have closed was not signed, so it counted only at the replica that had heard it. Most of a parent's replicas each had to reach most replicas of every child. And a replica that had not closed never asked for the all-clear, but told its towns that it would come.

**Fix.** A report is the same signed statement as the all-clear, at every office. A replica that has waited a second shows its colleagues what it has, and one that has more answers. A parent asks upward as soon as it is asked, so its silence from above always reaches its towns.

**Cost.** One signature at each replica for each question, and a check of it at each of the parent's. A close that takes under a second sends no further message. A parent that waits sends each colleague one message a second for each open child.

**Tests.** `TestBrokenRoutesHoldNoCountBack` and `TestALoneReplicaOfAFailedProvinceHoldsNoTownBack`. The liars of `TestATownThatLiesAboutItsCloseLetsNoCountOut` now sign their false report, since an unsigned one would test nothing.
