# A replica behind a slow path never rejoined a busy office

**Found by** a model that had not written the code.

**How it showed.** A follower whose packets took 0.6 s each way was restarted while eight voters came each second. It said that it waited for its peers until the last voter had gone. The script is `far-replica-never-rejoins-a-busy-office`.

**Cause.** A round of recovery began anew if a keeper had named a later entry during it, so that the peers' earlier answers would not pass for a loss. The keepers are called every second, so in a busy office no round of over a second ever ended.

**Fix.** While its peers have a leader, a replica holds their answers against what the keepers had said when the round began (`Replica.horizonToReach`). It does so only where a later step waits for the rest. That is [the cross-check](liar-hid-entries-from-a-restored-replica.md) if all peers answer and are sure, and an entry of a new leader if one is missing.
The second case is the same bug in an office of five that lacks a replica. A starting majority goes by the keepers' latest word, as before.

**Test.** `TestFarReplicaRejoinsABusyOffice`. All three of its cases fail without the fix.

**Cost.** None is known.
