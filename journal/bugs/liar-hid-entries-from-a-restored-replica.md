# A lying leader hid entries from a restored replica

**Found by** a model that had not written the code, as an allowance in the liars' tests.

**How it showed.** A lying leader saved an entry with one follower and the keepers. That follower was restored, and the liar showed it a log without the entry. It became ready, and could say that a voter with a receipt had not voted.

**Cause.** A replica that joined running peers took their word for where the log ends. It asked its keepers too, and waited for none.

**Fix.** Such a replica now *cross-checks* its peers before it is ready (`replica/cross_check.go`). It hears so many keepers that the others are not weighty, and applies all that those know of. Every certificate that rests on no order is weighty, so one of them has the hidden entry. An entry that counted by an order is in every replica's log, and the honest peer shows it.

| Way | Verdict |
| --- | --- |
| Every start waits for a reading before it joins Raft ([patch](../every-start-reads.patch)) | Lost. Three of the replica's tests fail. An office that needs its third replica to leave out a keeper waits for that replica, which waits for the keeper |
| It votes and stores at once, and is ready after a reading | Not built. A reading lacks only one of six keepers, where the office saves without two |
| It votes and stores at once, and is ready once it meets every certificate | Chosen. Keepers that are enough to save an entry are enough for this. One test had to be replaced |
| A replica without a line to other offices takes a fresh mandate as its proof | Wrong. The liar can have won that very term before the restore, and replay its mandate |

The first version spared every replica that had needed a reading. Three of 3,750 new seeds of `TestStormWithALiarBesideOldDisks` then failed. The liar had forked the last term of the restored log, and a recovery compares no positions in such a term. So a reading now spares only the hearing, and the replica still applies all that the keepers know of (`TestReadingOfAForkedTermHidesNoEntry`).

**Tests.** `TestRestoredReplicaBesideALiarIsReadyOnlyWithEveryEntry`, now with one, two, three, four and six keepers, and two planted bugs. The allowance is gone, so every liar's test and storm checks what a replica has applied when it becomes ready.
`TestReplicaThatWaitsForItsCrossCheckHoldsUpNoOrder` and `TestSealedTownServesItsSealsAfterItsReplicasRestartInTurn` check that two new waits end.

**Cost.** A start sends no more messages while its keepers answer. A restarted replica that reaches too few of them takes no voters and signs no receipts, and says so. If its office has all its seals, it serves just those. So after the keepers are switched off, replicas that restart in turn take no returns, as those that restart together never did.

**What it does not do.** A lying leader can still keep entries from a follower that is already ready, which then gives old answers too. No disk need be old for that.

**A cost that a check found.** If the towns are switched off after the certificate, and their district's replicas are then restarted one by one, none can confirm its log. `results` says that the outcome is not known until the towns run again, where 0.11.0 showed it (`keepers-rolling-restart-hides-the-certificate`). That is the wait which this fix asks for, so it is kept, and the changelog names it.

**A second cost.** Two checks found that a town stalls if a follower restarts without its uplink and the other follower then dies (`keepers-restart-without-uplink-costs-the-spare`). Entries still count, but that follower signs no receipt and seconds no close, and the leader says `ok`. 0.11.0 gave receipts there. The fix is kept, since a wait is better than an old answer. To sign what has counted needs no cross-check, so the next step is to hold back only a replica's answers about what is the latest. It had no marked test, since such a test passed before this fix. [It has since been ended](follower-without-uplink-cost-the-spare.md).
