# After an upgrade from 0.11.0, a log that has an order cannot be copied, and honest replicas are called liars

Rank 2. New in 2b6b4e6e. It takes one `leave-out` under 0.11.0 at an office with three or six keepers, an upgrade, and later one lost or old disk.

**Promises.** U1 (earlier releases' disks open as they are), S5 and S13 (a replica with empty or old data copies it from a peer), U14.

**Steps.** Under 55083825 (manifest 6), two of A's three keepers stop, and the officials leave one out. Both come back, and all is well. All servers are replaced by the new build together. A/2 then starts on an empty disk.
It never gets ready. It logs `a replica of this office has lied. The log of replica 0 was refused here: entry 11: a certificate has too few keepers ... switch it off and replace it`, and then the same of replica 1. To follow that advice stops the office. The entry stays in the log for the whole vote, so no replica of A can be replaced again.

**Cause.** The commit changed what a waiver is and signs (`keeping/waiver.go`), and no longer takes a light certificate or a mandate without reports. The logs of 0.11.0 hold such proofs, in lists and mandates. `CheckEntry` (`keeping/log.go`) excuses old proofs only for terms below `FirstTerm()`, which is 0 under manifest 6. `messageVersion` and the links' version did not change either, so (read, not run) an order cannot work in an office with both builds.

**Control.** `CONTROL=1` gives no order before the upgrade.
