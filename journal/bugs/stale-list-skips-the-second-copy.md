# An old list skipped the keeper that had the second copy

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town and its parent were restored. Thirty ballots vanished, which a running keeper 200 ms away had.

**Cause.** The best log at hand left that keeper out. The entry that took it back had counted at the parent alone, as it can with two keepers, or under an order. The town went on before the far keeper's first answer.

**Fix.** A starting majority waits until each keeper that is left out has answered, has refused its link, or has been silent for 1.5 s. An office that knows of its loss, and whose list leaves only one keeper, waits for the others or for an order.

**What failed.** Demanding that order after every known loss stopped a restored office that lacks a replica, which can take none.

**What remains.** The loss can still happen if the keeper that was taken back is down or cut off during that start, unless the second rule applies. That takes a time with only one keeper, and then faults in three offices at once.

**Cost.** A start with a dark keeper that is left out takes 1.5 s longer.

**Tests.** `replica.TestOldListSkipsNoKeeperThatWasTakenBack`.
