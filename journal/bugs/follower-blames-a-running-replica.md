# A voter said that a running replica was missing

**Found by** a model that had not written the code, on real processes.

**How it showed.** Three of a town's six keepers were off, and its leader was restarted. One follower said "a replica is missing", and spoke of an empty data folder, although all three ran and an order ended the stall.

**Cause.** Without a leader, `depthNow` went by the peers that a replica had heard lately. A voter hears only its candidate.

**Fix.** A voter goes by what its candidate says that it lacks, as a follower does with its leader.

**Tests.** `replica.TestNoVoterBlamesARunningReplicaForAStalledElection`.

**Cost.** None.
