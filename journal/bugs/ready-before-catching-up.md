# Replicas answered before they had caught up

**Found by** two models, one reading the recovery and one holding a record of clients' requests against the promises.

**How it showed.** After a restart of a whole office, a majority said "has not voted" of residents who held receipts, and `/healthz` said `ok`.

**Cause.** A replica was ready at the highest commit index that its peers gave. No commit index is stored, so after a whole restart that was only what the unsynced effects covered.

**Fix.** A replica is ready once it has applied the whole log that it recovered, or an entry of a later term. That can cost an election before the first answer.
A follower that later stays behind its leader for 5 s says so in its status.

**Tests.** `replica.TestNoReplicaIsReadyBeforeItHasAppliedAllThatCounted` and `replica.TestFollowerThatIsFarBehindSaysSo`. Every test of a group now checks that no process is ready without all that counted before it started.
