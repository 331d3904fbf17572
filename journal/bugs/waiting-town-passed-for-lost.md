# A town that waited for its keepers passed for lost

**Found by** a model that had not written the code, on real processes.

**How it showed.** `freeze` took `--without-orders` for a town with a cancellation, whose three replicas ran and waited for a keeper. Only that town's `init` would have refused the correction.

**Cause.** It took "not ready" for silence.

**Fix.** It refuses if any replica says that it has a log of that vote. One that only waits for its first start has none, and still passes.

**Test.** `TestAnOfficeThatWaitsForAKeeperIsNotLost`.

**Cost.** `freeze --without-orders` waits up to 5 s longer for offices that are silent.
