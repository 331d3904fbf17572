# After a silence, a voter never dialled one of three replicas again

**Found by** a model that ran `vote` and the page against separate processes.

**How it showed.** A voter's way to the office was silent for 12 s, and then came back to one replica. If that was replica 1, she never got in.

**Cause.** Later rounds end after two silent dials. The next round skipped one more replica, so that each in turn would get the long dial. Two and one make three, so every round was the same.

**Fix.** A round skips a replica only if the last one came to all of them.

**Test.** `voter.TestAVoterWhoReachesOnlyOneReplicaFindsIt`.
