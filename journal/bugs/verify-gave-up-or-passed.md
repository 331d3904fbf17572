# `verify` passed half a file, missed a failure, and gave up on a narrow line

**Found by** a model that tested `verify` of 0.7.0 as a separate process.

**How it showed.** Of two locked downloads in one file it checked the first, and exited 0. It exited 3 for an office recorded as failed, until the parent sealed. At 32 kbit/s it never got a batch.

**Cause.** Only the first PEM block was decoded, only seals were read, and a whole request had 10 s.

**Fix.** A locked file with more in it is refused. From the closing time until there is a total, it reads the slots of every office above that has no seal, and believes a declaration that a majority shows. A request ends after 10 s of silence, or ten minutes in all.

**Failed attempts.** Asking only after trouble or a wait missed a town that seals late. Asking a sealed town's parent too missed a province that does.

**Cost.** While a total is missing, each check sends two small requests to each unsealed office above, also to the federal one. They queue with other readers', so they cannot delay a total.

**Tests.** `TestVoteAndVerify`, `voter.TestAFailureIsKnownBeforeTheParentSeals`, `voter.TestAFailedProvinceThatSealedLateIsNotCounted` and `voter.TestOnlySilenceEndsAFetch`.
