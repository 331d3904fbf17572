# The floor of `overload-32` measured the processor

**Found by** a model that ran the scenario on processors without AVX-512 IFMA.

**How it showed.** With IFMA an office serves everyone. Without, its leader's core is busy until the hard stop, and 0.7.0 served 44 to 57%, against a floor of 50.

**Cause.** The test was wrong. On one kind of processor it failed right products, and on the other it passed one that was twice as slow. On neither did it mind a total that was a minute late.

**Fix.** The scenario, its seed and its cores are the same. It now has three conditions:

- 60% must be served.
- A processor that is too slow for that must save as many ballots as the same run's audit checks in 34 CPU-seconds, and serve at least 30%. The leader has 52 s, and checking ballots is over half of its work.
- The total must come within 45 s of the close, which is 15 s after the hard stop.

These are single runs on 32 cores of one AMD EPYC with IFMA, which `GODEBUG=cpu.avx512dq=off` turned off. *Busy* means that other work brought the load to about twice the cores.
*Before* is without [the fix to the leader](awaited-line-takes-the-leader.md).

| code | IFMA | machine | served, % | worth in seconds of audit | total, s | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| before | yes | quiet | 29.5 | 12.5 | 87 | fails twice |
| before | yes | busy | 44.7 | 13.3 | 84 | fails twice |
| before | no | busy | 36.1 | 29.9 | 38 | fails |
| after | yes | less busy, busy | 100, 99.8 | 23.7, 23.1 | 31, 31 | passes |
| after | no | busy | 43.5, 44.0, 46.4, 49.2 | 38.2, 36.0, 38.2, 42.0 | 33 to 34 | passes |
| after | no | less busy | 61.9, 58.1 | 45.7, 43.0 | 31, 32 | passes |
| 0.7.0 | no | busy, less busy | 52.4, 58.7 | 44.8, 51.0 | 38, 31 | passes |

The runs of 58.1 and 58.7% followed each other. In their profiles the leader's turns took 6.2 s, and 4.7 s in 0.7.0. On a busy machine the new code may serve a tenth fewer; one run of 0.7.0 cannot settle that.
On quiet machines that have no IFMA, 0.7.0's ballots were worth 38 to 45 s, with a total after 33 s. The code before the fix served 34 to 38% there, with a total after 51 to 97 s.

**What it no longer catches.** Without IFMA, the old floor would have failed any loss of a tenth, as it now and then failed none. The new one takes about a fifth.
Checks of ballots that become slower slow the audit too, so only the 30% catches those.

**Not taken.** A bound on void runs: right products had 1 to 33, mostly from simulated voters who lag, and the wrong one 2 to 20. The same 34 s on every processor: with IFMA, all the ballots are worth only 23.

The other overloads pass without IFMA as they are. The nearest to its floor of 75% is `surge-across-close`: 92.0% beside 0.7.0's 88.7%, and 80.4% on a busy machine.

**Test.** `TestAnOverloadedOfficeIsHeldToWhatItsProcessorCanDo`.
