# The default patience had most of a province's ballots lodged

**Found by** the project's own measurements, in [waits-in-vain.md](../waits-in-vain.md).

**How it showed.** With 0.11.0's default of 3.5 s, Lecce shuffled 28% of its ballots jointly, where 10 s gave 60%. The others were lodged, which protects them less, and the joint shuffle is what the system is for.

**Cause.** The default had been cut to meet a target for the time to leave.

**Fix.** A plan's default is 10 s again, and it is stated once, in `federation.DefaultMixing`. `campobasso.json` goes by the default too.

**Cost.** In those provinces `leave_s.p99` goes from 3.8 s back to 9 or 10 s.

**Test.** `setup.TestAPlanHasAPatienceOfTenSecondsUnlessItNamesOne`. It is the old test of the default, with the two values exchanged.
