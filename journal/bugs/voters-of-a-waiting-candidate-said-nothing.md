# While a candidate waited for keepers, its voters said nothing

**Found by** reading the statuses of a simulated office that had no leader.

**Cause.** A replica without a leader counted itself as held up only if it had claimed a term itself.

**Fix.** It also goes by what its candidate says that it lacks, and names the keepers that are silent to itself.

**Cost.** None.

**Test.** `replica.TestEveryReplicaSaysWhyItsOfficeElectsNobody`.
