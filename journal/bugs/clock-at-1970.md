# A replica whose clock had fallen to 1970 never joined

**Found by** a model that tested the new numbering of processes with wrong clocks. The bug was never released.

**How it showed.** The replica dropped every message of its peers.

**Cause.** A process's number is at least the date in milliseconds, and was held to the limit for terms, which goes by the receiver's clock.

**Fix.** The limit for those numbers begins above every date.

**Test.** `replica.TestReplicaWhoseClockHasFallenTo1970Joins`.
