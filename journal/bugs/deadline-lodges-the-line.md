# At a deadline a whole line lodged, and the total waited for its mixes

**Found by** `faults/overload-32`, whose total took 47 s and once 63 s. The limit is 45, and the hard stop is at 30.

**A wrong fix.** We blamed the door that stops its beats (532fba03), took that back, and saw one run pass. The next full run failed.

**Cause.** The history of the 63 s showed two waves. At the closing time all 1,065 latecomers in line were asked to lodge, and 5 s before the hard stop another 1,450.
A lodgement is quickly taken, but with its mixes it costs the office about twice what a shuffled ballot does. The first wave took the core from the runs, so more were left for the second, whose 46,000 ballots were nearly all mixed after the hard stop.
A host that emptied its line in time had no second wave. So the scenario passed or failed by the host's speed, and on a slow one the total took 169 s.

**Fix.** The work that a deadline leaves is bounded, whatever the length of the line.

- To meet a deadline, voters lodge only while fewer than 32 batches wait for their mixes, over all lanes. The rest keep their places, and runs go on until the hard stop (`line/crowd.go`).
- In overtime a leader keeps to a busy one's limit on runs. It could start twenty at once.
- A leader that is behind starts no short batch, and has nobody lodge for lack of company. Its lobby lets so few in that its line looked like a village's.
- Lanes that close together check each waiting voter's signature once, and sign one refusal for that voter. With 2,000 in line there were 64,000 of each.
- Ballots and mixes take [about half the time](../avx2.md).

These are single runs on 32 cores of a Zen 3. Each cell has the seconds until the total, and the share served. "Slower" has a second process take a third of each of the office's cores. A star marks a run whose host kept its cores waiting for about 150 s or more in all. Only the first two rows ran in turn on one machine.

| Code | As it is | Slower |
| --- | --- | --- |
| f0cf841a | 169, 74%; 100, 66% | 115, 48% |
| d0baad34: a looser bound, and AVX2 | 34.9, 54% \*; 33.2, 97% | 41.8, 81% |
| 314c5c28: all but the third item | 36.3, 77% \* | 36.8, 46% \*; 39.0, 63% \*, with seed 4711 |
| b761a609: all | 34.3, 90% | 36.8, 75% |

Speed alone was no cure. On a crowded Zen 5 without IFMA, where the simulated voters lagged by up to 7 s, the total took 112 s before, 63 s with AVX2 alone, and 40 s with the bound too. The smaller items were not timed one by one.

**The floor is 30 s.** An office that has dropped dials owes its voters their way back, and so stays open until its hard stop.

**Elsewhere.** These are one run each, of f0cf841a and then b761a609, on one such machine. The gate's window changed between the two as well.

| Scenario | Served, % | p99 of service, s | Servers' CPU for a voter, µs |
| --- | --- | --- | --- |
| `checks/shared` | 100; 100 | 2.93; 2.91 | 10,361; 9,294 |
| `checks/overload` | 100; 100 | 2.14; 1.73 | 2,532; 1,863 |
| `faults/overload-at-close` | 100; 100 | 17.1; 7.7 | 1,898; 1,385 |
| `faults/surge-across-close` | 94.7; 100 | 62.5; 14.9 | 2,843; 1,975 |

**Cost.** Those of a long line who find neither room nor a run before the hard stop are listed as not served. Before, up to 3,000 of them got in, and each hundred delayed everybody's total by about 4 s.

**What remains.** A voter who cannot shuffle always lodges, so nothing bounds those. With a quarter of a core for each replica, the line still runs dry between entries, and the total came 10 and 24 s after the hard stop.
Each lane's cut reads whole entries of lodgements, which took up to 8% of the leader's time after the hard stop, and the leader checks its own mixes again, which took 6%.

**Tests.** `TestACrowdOfLatecomersShuffles`, `TestJustBeforeTheHardStopALongLineLodgesOnlyInPart`, `TestInOvertimeALongLineStartsNoBurstOfRuns`, `TestALeaderThatIsBehindWaitsForAFullBatch` and `TestLanesThatCloseTogetherCostAVoterInLineOneRefusal`.
