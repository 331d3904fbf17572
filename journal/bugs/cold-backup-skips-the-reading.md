# An office that was restored from a cold backup went on without a reading

**Found by** a model that had not written the code, on real processes.

**How it showed.** One office was restored from a backup made after an orderly stop, while the keeper with its last entries was down. Thirty receipts for yes gave a total of 25 yes and 2 no, and the audit passed.

**Cause.** Disks that all ended in one orderly stop could start with most keeper offices, unless those knew of a later term than the log's. A fetch moved the log to that term and left the mark of the stop, so the office seemed never to have gone on.

**Fix.** The shortcut and its record are deleted. Every start of a majority reads its keepers, and so does the election after it.

**Cost.** After an orderly stop, an office waits for a dark keeper that it has not left out, or for an order.

**Tests.** `replica.TestRestoreOfAColdBackupIsNoticed`, `TestJointLoss`.
