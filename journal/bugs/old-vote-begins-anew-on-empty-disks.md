# A vote of 0.5.0 began anew on two empty disks

**Found by** a model that had not written the code, on real processes.

**How it showed.** Two replicas of a town were replaced at the upgrade, and started before the third. They began an empty log, and 24 receipts gave a total of 0.

**Cause.** Release 0.5.0 told its keepers nothing, and their silence about any entry passed for a reading.

**Fix.** Keepers without an entry are blank for disks that know of their loss. They are believed only once every replica has answered, and every keeper that is not excused.

**Cost.** Such disks wait for the third replica. Two that were made by a plain `init` still look like a first start.

**Tests.** `replica.TestTwoEmptyDisksWaitForTheThirdWhileNoKeeperHasAnEntry`.
