# One replica held an auditor for a minute with each answer

**Found by** a model that had not written the code, [with lying replicas](../liars-check.md).

**Cause.** A reader asked the replicas in turn. It passed over one that had failed for only 10 s, and one that answered slowly not at all.

**Fix.** A replica whose answer took 2 s, and a second for each MiB, is asked after quicker ones for fifty times as long.

**Test.** `TestOneReplicaThatIsSlowWithEachAnswerHardlyHoldsUpAReader`. Without the fix, 10 minutes of reading took 23 with a replica that takes 5 s. It was not run on real processes.

**Cost.** After one slow answer, an honest replica's peers carry its share of that reader. A liar still has its first minute, anything under 2 s with each answer, and the few lists that are read from every replica.
