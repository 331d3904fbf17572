# A liar beside an old disk forked an office with two or four keepers

**Found by** a model that had not written the code, in simulated runs.

**How it showed.** A lying leader gave its followers different entries, with a restore of one follower in between, and both counted. With three or six keepers it could do so under an order, if a keeper that the order did not name was silent to one follower for 1 s.

**Cause.** Followers checked no keepers' reports in an office with two or four keepers, and a waiver gave up every keeper that was silent to its signer.

**Fix.** Followers check reports at every size, and a waiver names only the keepers that the orders name.

**Tests.** `replica.TestLiarForksNothingBetweenTwoKeepers`, `TestLiarForksNothingThatNoKeeperHas`, and three tests that were marked: `TestLiarForksNothingBetweenTheHalvesOfFourKeepers`, `TestLiarForksNothingThatABrieflySilentKeeperHas` and `TestLyingLeaderForksNothingThroughARecovery`. The liars' storms now have two and four keepers too.

**Still open.** The liar succeeds beside a keeper on an old disk, or if orders have given up every keeper of one of its two logs. Under manifest 5 or 6 it can write a mandate of the older kind.

**Cost.** Each dead keeper needs its own order, and half of four keepers must include the parent. See [two-copies-at-every-size](../two-copies-at-every-size.md).
