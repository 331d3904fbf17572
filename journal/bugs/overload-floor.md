# The floor of `overload-32` was lowered, and the office wasted its time

**Found by** a model that ran the scenario on processors without AVX-512 IFMA, and one that read what had been done about it.

**How it showed.** With IFMA an office serves everyone. Without, 0.7.0 served 44 to 57%, against a floor of 50, and so failed now and then.

**A wrong fix.** We first blamed the test, since the leader's core looked busy until the hard stop. The floor became a number of ballots that followed the audit's speed, and could be as low as 30%.
That let runs of 44 to 46% pass, and hid the following. It is undone.

**Cause.** A replica's lobby let nobody in while any checks of entries were waiting. An entry of 32 referenda takes half a second, so all three doors were shut for seconds on end, and the gate then dropped nearly all dials.
Thousands waited outside, and the line was nearly empty:

- The leader idled for 4 of its 52 s.
- A batch started as soon as 100 waited, and left a reserve behind. So it had about 50, with the fixed costs of a full one.
- In the last 5 s a batch started as soon as 30 waited. One dropout voids that, and most did.

A run's steps also waited behind the checks of all earlier entries, so those begun in the last seconds never reached the log.

**Fix.**

- At an office with eight or more referenda, a follower that is only busy with such jobs lets in a newcomer every 6 ms, until it has 1,000 voters in hand (`server/trickle.go`).
- Steps and checks take turns (`Host.Check`).
- A leader with a backlog counts the runs that are being answered towards its limit (`line.hasRoom`).

The floor is 50% without IFMA and 60% with it, and the total must come within 45 s of the close. The scenario, its seed and its cores are the same. Another model checked the table against that of 0.7.0, and found no floor lower.

These runs alternated on a quiet AMD EPYC with 32 cores and no IFMA.

| code | served, % | void runs | total, s |
| --- | --- | --- | --- |
| 0.7.0 | 52.6, 54.0, 53.5 | 18, 18, 11 | 36.0, 32.1, 34.1 |
| with the fix | 60.6, 61.3, 60.8 | 3, 2, 2 | 35.8, 36.2, 36.8 |

That is 1.14 times as many. We had aimed at 1.25, and seen 1.3 in single runs on 12 crowded cores with lighter simulated voters. Four fifths of the leader's time are now the cryptography of runs and ballots.

**Cost.** The total comes about 2 s later, since more entries have yet to be checked at the hard stop. No token comes from a run that ended after it.

**What failed.** With the trickle alone, a long line started 13 runs at once whenever the backlog had room for one. Each then took over 14 s, and the last 13 went void together.
Letting the two limits on runs share one room still allowed 14 under way, which could bring the total near 45 s. Such a burst remains possible if the backlog empties while the line is long.
The trickle was at first for every office. `surge-across-close`, with three referenda and no IFMA, then served 68% on crowded cores, beside 91% without the whole fix, and 93% with the trickle limited. Those were single runs, the last on quieter cores, so they may show only the crowding.
The table is from before that limit, which does not touch an office with 32.

**Tests.** `faults/overload-32`, `TestOnlyAFollowerWithManyReferendaLetsNewcomersInWhileChecksWait`, `TestARunsStepDoesNotWaitForAllChecks`, `TestABusyLeaderCountsTheRunsThatAreBeingAnswered` and `TestAnOverloadedOfficeMustServeHalfOnAnyProcessor`.
