# Older late orders accused a town

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A resumed archive kept a town's older list of late orders beside a newer seal. Its audit accused the town of a false departure.

**Cause.** Nothing in such a list says whether it is the last.

**Fix.** Before a download writes a new file, it moves each such list to `earlier-late-orders`, unless the town had made its return. It then renews them all, even outside `--office`. Where it cannot, or is killed first, both recounts note that the late orders are unknown. Turning the finding into a note would have let a town that hides a cancellation pass. The first fix moved the lists only at the end, and only those of the chosen offices, so the accusation stayed in those two cases.

**Test.** `audit.TestOlderLateOrdersInAResumedArchiveAccuseNobody` and `TestNoLaterDownloadLetsOlderLateOrdersAccuse`, which fails with the first fix alone.

**Cost.** `archive --office` can exit with 3 because of another town that the archive has, if that is silent and has made no return.
