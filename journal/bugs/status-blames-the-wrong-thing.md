# A replica called its sound disk old, or did not name the witnesses that it lacked

**Found by** a model on real processes, and by seed 10504255 of `replica.TestStorm`, with about one seed in 4,000 like it.

**How it showed.** A follower that restarted while it was cut off from its leader said that its disks were old, and advised to record the office as failed. In the storm, an office that lacked witnesses said for 3 s that it only waited for an election.

**Cause.** Any replica that was unsure and behind its witnesses took that for a restore. And witnesses that had answered a starting replica once were not called again before the election.

**Fix.** A replica that has read its witnesses at the start is only "behind". A start that waits calls them every second, and a candidate names those that its fence lacks without a further wait.

**Tests.** `replica.TestFollowerThatMissesItsLeaderDoesNotCallItsDiskOld`, `replica.TestOfficeSaysAtOnceThatWitnessesHaveGoneDuringItsStart`.
