# An order did nothing while every keeper office lacked a replica, and the first fix could lose entries

**How it shows.** A model that had not written the code found this on real processes. Town A has the keepers B, C and LV. C and LV each lose a replica, and then B dies. A saves nothing, and advises `leave-out`. The order is never confirmed.

**Cause.** The list that leaves B out must count by the old lists. That takes one whole keeper office, or a majority of each, B included.

**What failed.** [The patch](order-without-a-whole-keeper.patch) lets entries count as if B were already left out, while all of A's replicas sign. The town then goes on. But this sequence loses entries, and nobody notices:

1. The order is given, and ballots are saved at two replicas each of C and LV.
2. A is restored from a backup, and so is one of those two replicas at both keepers. The other is off.
3. B and the two dead replicas come back.

A now hears a whole keeper and a majority of the others, and all agree with its old log. That is just what it would hear after a power cut, so no rule for the start can tell the two apart. `TestNoOrderLetsAnEntryCountWhileNoKeeperIsWhole` plays this, and with the patch A is ready at entry 56 although 59 had counted.

**Decision.** A stall is better than a loss, so the patch was taken out again. The stall also has a cure that risks nothing: any one of those keepers starts its missing replica, on an empty disk if need be. The leader's status now says so, and advises no order (`TestOfficeWithoutAWholeKeeperAsksForAReplicaAndNoOrder`). With [six keepers](../spare-keepers.md) this state does not stall an office.

## A check by a model that had not written the change

The rule for what counts is again that of 0.10.0. In simulation, the status still advises `leave-out` in three states in which the order does nothing. None of them loses an entry.

- The followers of the stalled leader advised it. That is mended: every replica now asks the rule whether orders would let it go on.
- After a restart, all replicas advised it, since there is no leader. That is mended in the same way.
- The leader advised it if the only whole keeper office was one that is left out. That is mended. Only a keeper that is not left out ends the stall by starting its missing replica.
