# A slow voter who cannot reach a sound replica misses the final batch

**Found by** a model that tried to break [the fix for a dead replica](dead-replica-before-the-final-batch.md), on real processes. **Open.**

**How it shows.** Replica 0 is well, but the voters cannot reach it. One on a round trip of 1.5 s begins 0.4 s before last call. She is stranded, and the seal lists her.

**Cause.** She dials the next replica 0.75 s later. The last run's entry allows for that only if the leader finds a replica dead.

**What we tried.** To allow for it always serves her in the simulator. It also makes every final batch 0.75 s later, and two tests of added doors and four scripts of the line then failed. We did not look into all of them, and took it back.

**Test.** `simulation.TestASlowVoterWhoCannotReachTheFirstReplicaIsServed`, which is expected to fail.
