# A leader that is cut off holds a slow voter until the final batch has gone

**Found by** a model that tried to break [the fix for a dead replica](dead-replica-before-the-final-batch.md), on real processes. 0.7.0 has it too. **Open.**

**How it shows.** The leader of three is cut off from its peers 2 s before last call, and voters still reach it. One on a round trip of 1.5 s begins 0.4 s before last call. She is stranded, and the seal lists her.

**Cause**, as traced in the simulator. She fetches the keys from both leaders, and joins at both. The old one's ticket comes first, so she says goodbye to the new one. The old one then refuses her, and she dials again. The new leader does not wait for a voter who has said goodbye, and its last run ends before she is back.

**What we tried.** Holding the last run's entry for `slowLinesAreBack` while a replica is dead did not serve her. Taking every goodbye for a lost connection does, in the simulator. But voters who give up would then count as signs of an outage, so we left that out. A fix must tell a goodbye for another door from one for good.

The simulator served her at first, since its clients drop a connection without a goodbye. The test adds that.

**Test.** `simulation.TestASlowVoterWhomACutOffLeaderHoldsIsServed`, which is expected to fail.
