# The log forked with one old disk in each office

**Found by** seeds 2032737 and 2112085 of `simulation.TestStorm`, and listed as a limit. A model then showed it on real processes, where 25 receipts were lost.

**How it showed.** Replicas 0 and 1 of two offices knew of a batch. Each 0 was cut off, and each 1 lost its data. The other two went on without the batch.

**Cause.** Two quorums of three witnesses share one, and a witness on an old disk trusted its file. Nothing ever repaired such a file, so an office's disks could also forget a note one after another.

**Fix.** A reading now has one office in full ([witness-rule.md](../witness-rule.md)), and a starting replica takes over its peers' notes.

**Tests.** `TestABatchOutlivesOneBadDiskInEachOffice` keeps the seeds' case, since a seed replays only while the code stays the same. Also `replica.TestOneOldDiskInEveryOfficeForksNothing` and `TestANoteOutlivesEachOfItsWitnessesDisksInTurn`.
