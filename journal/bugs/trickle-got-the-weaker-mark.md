# An overloaded town did not say that it could not count

**Found by** the rehearsal's checker, in [run 22 on many machines](../power-cut-runs.md#the-deciding-runs). Its histories were not kept, so we traced it by reading and in the simulator, and cannot be sure that the causes are the same.

**How it showed.** Two towns left hundreds of punctual voters out. They listed an interruption until their hard stop, but did not call anybody uncounted.

**Cause.** An office knew of its overload only from a gate that dropped dials. Where packets are lost before the gate, it has only the voters who trickle in and tell of their wait. Two things then went wrong. Any number of those gave only `cut-short`. And while one follower's door reported that it was full, they were not counted at all, since that report explained their wait. But a report holds the doors for only 100 s, and the office then shut them on the rest.

**Fix.** If twenty stragglers are still coming at the hard stop, without those of one other door, the seal says `uncounted`. A report explains stragglers only until it runs into its limit.

**The third town** lost seven voters who began in the last 0.04 s before last call. A door's dating errs only towards the earlier time, and no delay picks out just those voters. An office's clock that is some 60 ms ahead of the voters' machines does, and clocks may differ by 2 s. That is our reading, and we could not confirm it.

**Cost.** Twenty liars who hold an office until its hard stop can have its roll called uncounted, as they could by stopping their packets.

**Tests.** `TestAnOfficeThatStopsOnATrickleSaysThatItCouldNotCount` and `TestAReportThatRunsOutDoesNotExplainATrickle`.
