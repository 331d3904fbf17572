# A keeper that is back cannot replace the last one

**Found by** a model that had not written the code, on real processes. The stall is now [a limit](../spare-keepers.md#the-arguments-for-limits).

**How it showed.** A town had left out its keeper B. Its other keeper then burnt down, and B came back. The town saved nothing. Its status advised `leave-out`, and it refused that order.

**Cause.** Taking B back is an entry, which the last keeper must hold. A start from an older disk asks only that one.

**What was fixed.** The status now advises what works: to rebuild that keeper, if need be on empty disks. `TestOfficeWhoseLastKeeperIsGoneAdvisesWhatWorks` failed without that, and follows the advice. The first form missed an office whose two listed keepers have both gone (`TestOfficeWhoseListedKeepersAreAllGoneAdvisesWhatWorks`).
The command also said of every refusal that the office keeps the order. `TestARefusedOrderIsNotSaidToBeKept` guards its new words.

**What failed.** The order was made to put B in the last keeper's place. The town then went on, and `TestNoEntryRestsOnAKeeperInPlaceOfTheLast` lost its entry.
There the last keeper is only cut off, the town is restored, and B is silent again. Both see just what they see after a power cut at the town, which must need no order.

**Test.** `TestKeeperThatIsBackReplacesTheLastByNoOrder`.

**Cost.** None.
