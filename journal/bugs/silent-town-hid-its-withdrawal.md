# A town that was switched off hid its withdrawal

**Found by** the model that had the results ask the towns. It was listed as *silent-town-hides-its-withdrawal*.

**How it showed.** A town withdrew the vote and was stopped. A reader that started afterwards showed no withdrawal above it.

**Cause.** Only the town's own log had it.

**Fix.** Each replica of the town reports it to every office above, again after each start. Those log it once a majority of the town has said so, and show it in their status. `withdraw` succeeds only when they do. The order still takes effect in the town's log alone, so it cannot hold in one place and not in another. The officials' signatures would not do by themselves, since the town can refuse them.

**Cost.** One entry above for each town that withdraws, and its id in each status there. While an office above is down, `withdraw` waits for its timeout and exits with 1, although the towns have stopped.

**Tests.** `TestATownThatIsOffHidesNoWithdrawal` and `results.TestThePagesAboveATownShowItsWithdrawalOnceItIsOff`. Both fail without the fix.
