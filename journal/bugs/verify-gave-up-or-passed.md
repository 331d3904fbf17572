# `verify` passed half a file, missed a failure, and gave up on a narrow line

**Found by** a model that tested `verify` of 0.7.0 as a separate process.

**How it showed.** Of two locked downloads in one file it checked the first, and exited 0. It exited 3 for an office recorded as failed, until the parent sealed. At 32 kbit/s it never got a batch.

**Cause.** Only the first PEM block was decoded, only seals were read, and a whole request had 10 s.

**Fix.** A locked file with more in it is refused. After trouble or a wait it reads the slots above, and believes a declaration that a majority shows. Another model found that this missed a town which seals late, so a sealed town's parent is always asked. The offices further up are not, since every voter would then ask the federal office at once. That leaves `verify-misses-late-province` open. A request ends after 10 s of silence, or ten minutes in all.

**Tests.** `TestVoteAndVerify`, `voter.TestAFailureIsKnownBeforeTheParentSeals` and `voter.TestOnlySilenceEndsAFetch`.
