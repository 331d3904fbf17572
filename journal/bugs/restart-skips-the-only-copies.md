# A start skipped the only keepers that had an entry

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town was restored with one or two of its six keepers, while two more were dark. It started at once without its newest ballots. In a second script, one operator restored its machines while another's were off. In a third, the lost entries had completed a batch that holders had recorded, so the town never sealed.

**Cause.** A start heard four of six keepers, and so met an entry in two, or in one after an order. The office's own operator may run two. Silence could also leave those two with the only copies.

**Fix.** A start hears five of six listed keepers, and all of fewer. No silence takes an office with six keepers below three copies.

**Tests.** `replica.TestOperatorsRestoreWaitsForASecondOperatorThatIsDown`, `TestStartSkipsNotAllKeepersThatAnOrderHasLeftWithAnEntry`, `TestNoEntryRestsOnTheKeepersOfTheOfficesOwnOperator` and `TestStormWithTheRestoreOfAnOperator`. The model now forgets two of six keepers at every step.

**Cost.** If a tenth of all offices stay dark after a power cut, 11% of the others wait, where 1.6% did. [two-copies-at-every-size](../two-copies-at-every-size.md) has the figures, and says why a start puts no question to the recorders as such.
