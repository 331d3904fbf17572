# A town that waited for its keepers passed for lost

**Found by** a model that had not written the code, on real processes.

**How it showed.** `freeze` took `--without-orders` for a town with a cancellation, whose three replicas ran and waited for a keeper. Only that town's `init` would have refused the correction.

**Cause.** It took "not ready" for silence.

**Fix.** It refuses if any replica gives its status, unless the keepers say that the office never ran. We first asked only whether a replica had a log, and another model passed that with a rebuilt town.

**Test.** `TestAnOfficeThatWaitsForAKeeperIsNotLost`.

**Cost.** `freeze --without-orders` waits up to 5 s longer for offices that are silent. One that never ran must be stopped if its keepers are off.
