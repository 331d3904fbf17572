# A follower that restarted without its uplink gave no receipts

**Found by** two models that had not written the code (`keepers-restart-without-uplink-costs-the-spare`, `close-follower-without-uplink-stops-a-town`). It came with the [cross-check](liar-hid-entries-from-a-restored-replica.md), and 0.11.0 did not have it.

**How it showed.** A follower lost its line to other offices and restarted, and then the other follower died. Entries still counted, but the town gave no receipts and did not close, and its leader said `ok`.

**Cause.** A restarted replica is ready only once it has heard enough keepers, and it could hear them only over its own line.

**Fix.** Its peers now fetch the keepers' word for it (`replica/cross_check.go`, `keeping/testimony.go`). A keeper signs its memory together with the random number of the process that asks, so a liar that carries it can only withhold it. Whenever the leader reaches keepers enough to save an entry, each follower that hears the leader becomes ready.

| Way | Verdict |
| --- | --- |
| Sign before the cross-check, and hold back only answers about the latest | Not built. About seventy places ask whether a replica is ready, and each would have to be sorted into one of two kinds. The follower would still serve no reader |
| The leader logs an entry with the follower's random number | Not built. It works with keepers of 0.11.0 too, but adds a stored format and an entry for each such restart |
| Peers carry signed testimonies | Chosen. Readiness stays one rule, and nothing stored changes |

`readyGoal` had a comparison of its own beside the cross-check. Both are now one goal, the further of the recovered log's end and the keepers' entry. The first cannot go, since an entry that counted by an order may be at no keeper that the replica hears.

**Tests.** `TestFollowerThatRestartsWithoutAnUplinkIsReadyByItsLeadersKeepers` fails without the fix, and so does `TestOfficeWithOneKeeperRestartsWhileAReplicaHasNoUplink`, which is again as in 0.11.0.
`TestLiarCannotSpeakForTheKeepers` and `TestRestoredReplicaWithoutAnUplinkHearsOfAHiddenEntryThroughItsPeer` each catch planted bugs.

**What stays.** A district whose replicas restart in turn while all its keepers are off still does not say that its certificate is the latest (`keepers-rolling-restart-hides-the-certificate`). It shows the figures, and `results` exits with 3. No keeper can testify then, and nothing else can stand in:

- In one run, the replicas only restart.
- In another, a lying leader first saves a second certificate with one follower and the keepers, and that follower's restart is a restore.

Both honest replicas, and so every reader, get the same messages in both. To call the first certificate current in one run is to do so in the other, which is the old answer that the cross-check ends. It could be had if a later certificate needed all of the district's replicas, and then one dead replica would stop a recount.

**Cost.** None while keepers answer within 0.25 s of a start. After that, each keeper that is still unheard gets one more message a second from each peer, and signs one answer to it. Keepers of 0.11.0 give no testimony, so such a follower waits until enough of them are upgraded.
