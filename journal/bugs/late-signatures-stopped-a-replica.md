# Late signatures of a list of batches stopped a replica

**Found by** [a run on 37 machines](../power-cut-again.md), in which one of 1,824 replicas stopped by itself. CI's storms then met it too. No release has the bug: it came with e8143a85, which lets a town seal after an accepted loss.

**How it showed.** A town's leader ended with a nil pointer 84 ms after its last mix. Its followers went on, and nothing was lost.

**Cause.** When the holders are slow with a last mix, a replica asks its peers to sign the list of its batches. Since e8143a85 that list is dropped once its last batch is mixed or lost. Signatures that came later were put on whatever list the replica then had, which was none. After an accepted loss they could have been put on another list.

**Fix.** Signatures go only on the list that they were asked for (`mixer.signList`). The other callers of the collector either keep their paper for good or already check it.

**Cost.** None.

**Test.** `simulation.TestSignaturesOfTheBatchListMayComeAfterTheLastMix`, which ends with the same panic without the fix.
