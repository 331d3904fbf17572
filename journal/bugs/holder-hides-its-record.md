# A holder that was not ready hid its record

**Found by** a model that tested `recover` on separate processes.

**How it showed.** With two holders gone, the third had no witnesses after a restart, and so was not ready. `recover` listed it as silent, and missed its record of another closing.

**Cause.** `held/` answered 503 until the replica was ready. But a record never changes, and carries the office's own signatures.

**Fix.** Only "none" needs a replica that is ready. One that is alone in its office replays nothing, and still counts as silent.

**Tests.** `TestAHolderThatIsNotReadyShowsItsRecord`, `TestAHolderThatHasNotCaughtUpDeniesNoRecord`.
