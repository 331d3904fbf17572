# One keeper office had the only copy of an entry

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town and its quickest keeper were restored together. Five ballots with receipts vanished, or the holders had recorded a lost batch and the town could never seal. A town that had reached only its parent for 30 s lost all 25 ballots when it was rebuilt and left that parent out.

**Cause.** An entry counted at one whole keeper office. The others got it up to 10 s later, or whenever they were in reach again.

**Fix.** Nothing counts until majorities of two keeper offices have it. Only an order, or the silence of one of just two keepers, leaves a single copy.

**Cost.** That of [the rules](../two-copies.md).

**Tests.** `replica.TestJointLoss`, `TestNothingCountsAtOneOfThreeKeeperOffices`, `TestOfficeGoesOnWithoutOneOfTwoKeepers`. Every test of that package now checks the copies of each entry as it counts.
