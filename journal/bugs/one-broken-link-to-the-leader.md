# One broken link to the leader

**Found by** a model that cut the link between a leader and one follower, on real processes.

**How it showed.** If the leader's disk then hung, it kept leading, and the two sound replicas served nobody. 0.7.0 did the same. And with no other fault the follower said "These disks are old", which was never released.

**Cause.** A leader stepped aside only for a majority that it heard itself. A follower without a leader now asks its witnesses, and took their being ahead for a restore.

**Fix.** A leader also counts the replicas that a faster follower says it hears. A replica that is sure of its disk says that it is behind.

**Tests.** `replica.TestHungLeaderThatHearsOneFollowerStepsAside` and `replica.TestFollowerThatMissesItsLeaderDoesNotCallItsDiskOld`.
