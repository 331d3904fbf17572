# The proof of a fork was lost at a restart, and `signed` told too much

**Found.** The loss was listed as a limit. Models that read the code found the three faults of `signed`; none had been seen on real processes.

**How it showed.** A leader gets a run's receipts with one follower, and a seal without that run with the other. The first follower held the receipt, and the audit failed.
After its restart the audit passed. The list also had the runs in the order in which they came, which the sealed log hides. It had those of open questions once any question had closed.
And after about 100,000 runs no reader would take it.

**Cause.** The list was a slice in memory, served as it stood.

**Fix.** Each receipt, closing and seal that a replica signs with a majority goes into a synced file, `proofs`. A follower sends the signature that completes a receipt only after that sync.
The list now has only what can prove something. A replica's own closing contradicts every log that lacks one of its runs, so with a closing it shows no receipts.
Without one it shows those of that question, sorted by run, once the question has closed there, or once the closing time has passed and 10 s have gone by without a run.
The second rule is for a follower from which the leader keeps the close.

**Cost.** One more sync at a follower before each receipt, and about 250 bytes of disk a run.

**What remains.** A leader files a receipt while it hands it out, and so do followers among five replicas, since their signatures come first. A crash in that moment loses their copy.
A replica without a closing shows only its last 31 MiB of receipts.

**Tests.** `TestLeaderThatSealsWithoutABatchThatHasReceiptsIsCaught` now cuts the follower's power and audits again. `TestAFollowerSyncsAReceiptBeforeItCompletesIt`,
`TestASoundOfficeShowsNoBatchesComing` and `TestAReplicaWithoutTheCloseShowsItsRunsSorted` have the rest.

**A wrong guess.** The first draft kept room in the list for four of the largest seals, which is more than the whole limit, and so showed no receipt. The test of the fork caught it.
