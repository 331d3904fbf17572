# A keeper on a thin line throttled a fast town

**Found by** a model that had not written the code, on real processes. It was a regression of [two copies](../two-copies.md).

**How it showed.** One of a town's two keepers had 256 kbit/s. Receipts took up to 88 s, no status said why, and `leave-out` was refused.

**Cause.** Only silence counted against a keeper, and this one answered every call.

**Fix.** A keeper also counts as silent once it has lacked an entry for 3 s that another office has, and until it keeps up again. That holds for the second copy, the status and orders. The limit grows with the quickest office's own time, since the thin line may be the town's.

**What failed.** At first such a keeper was also left out by a list. Another model showed on real processes that the town then stalled once one other keeper failed, since nobody could take the late one back. It now stays listed, unless there is an order.

**Cost.** A town with two keepers has one copy while the other lags, as it has while that is down. With three or four keepers the second copy is never given up without an order, so a town whose only other keeper is thin still saves at its speed, and says so.

**Tests.** `replica.TestKeeperOnAThinLineHoldsUpNoEntry`, which was expected to fail before, `TestKeeperThatHasLaggedCountsWhenAnotherFails`, which failed with the first fix, and `TestKeeperOnAThinLineIsNamedAndCanBeLeftOutByOrder`.

**Since then.** A town with two keepers [waits for a late one again](../last-keeper.md), since one copy can lose ballots. It names that keeper, and takes an order for it.
