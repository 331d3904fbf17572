# A town paced the copy of the replica that it waited for

**Found by** a model that had not written the code, on real processes (`tcore-town-paces-the-replica-it-waits-for`). 0.11.0 paced nothing.

**How it showed.** A replica was copying its log behind a queue when a keeper office failed. The keepers that were left held an entry only with all three replicas, so the town saved nothing. The copy went on at 2 kB/s.

**Cause.** A replica counted as spare whenever a majority worked without it. A majority needs more keepers than all replicas do, and nobody asked whether it had those.

**Fix.** In `replica/refill.go` a leader now spares a follower only if its keepers are enough for the strict path, and a recovering replica goes by its leader's word on that. Keepers that are only late behind a full line do not lift the pacing, since a faster copy would make them later still.

**Test.** `TestRefillOfAReplicaThatTooFewKeepersMakeNeededWaitsForNoQueue` fails without the fix, both for a replica that was off and for one that was cut off.

**Cost.** Such a copy now fills its link, as any other that the office needs does.
