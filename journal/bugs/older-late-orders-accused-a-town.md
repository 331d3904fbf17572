# Older late orders accused a town

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A resumed archive kept a town's older list of late orders beside a newer seal. Its audit accused the town of a false departure.

**Cause.** Nothing in such a list says whether it is the last.

**Fix.** A download that brings new files and cannot renew such a list moves it to `earlier-late-orders`, unless the town had made its return. Both recounts then note that the late orders are unknown. Turning the finding into a note would have let a town that hides a cancellation pass. A download that is killed, or that leaves the town out by `--office`, moves nothing.

**Test.** `audit.TestOlderLateOrdersInAResumedArchiveAccuseNobody`.
