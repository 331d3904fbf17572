# `verify` passed half a file, missed a failure, and gave up on a narrow line

**Found by** a model that tested `verify` of 0.7.0 as a separate process.

**How it showed.** Of two locked downloads in one file it checked the first, and exited 0. It exited 3 for an office recorded as failed, until the parent sealed. At 32 kbit/s it never got a batch.

**Cause.** Only the first PEM block was decoded, only seals were read, and a whole request had 10 s.

**Fix.** A locked file with more in it is refused. A replica that asks above for seals also reads the slots there, and calls its chain not current if an office on the way has failed. Its voters then ask above, and believe a declaration that a majority shows. A request ends after 10 s of silence, or ten minutes in all.

**Failed attempts.** Asking only after trouble or a wait missed a town that seals late. Asking a sealed town's parent too missed a province that does. Having every voter ask every unsealed office sent the whole country to the federal one, which `benchmark.TestVotersCheckTheirBallotsAtTheirOwnOfficeAlone` showed.

**Cost.** While it is asked and its parent has no seal, a replica reads that office's slots twice a second at most. Only voters beneath a failed office ask above themselves. A lying replica can keep a failure from a check without `--wait`, as it can a total.

**Tests.** `TestVoteAndVerify`, `voter.TestAFailureIsKnownBeforeTheParentSeals`, `voter.TestAFailedOfficeThatSealedLateIsNotCounted` and `voter.TestOnlySilenceEndsAFetch`.
