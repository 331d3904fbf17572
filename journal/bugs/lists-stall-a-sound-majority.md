# A list of absentees stalled a sound majority

**Found by** a model that tested the new rule for witnesses on real processes, and by seed 1377 of `TestRandomClose`. The bug was never released.

**How it showed.** A leader lost its uplink and one follower, and then died. The other two never elected a leader. Later, a parent with one witness office stalled for good after that office had lost one replica and restarted another.

**Cause.** A leader wrote a list on the evidence of silence alone. The first left out a follower that was sound. The second left out the witness that was restarting, since an idle leader had not noticed the dead one. A list binds before it has counted.

**Fix.** Lists no longer name followers ([witness-rule.md](../witness-rule.md)). One is written only once enough of the other witnesses have answered within the last second.

**Tests.** `replica.TestLeaderThatFailsStepByStepLeavesASoundMajority` and `replica.TestNoWitnessIsLeftOutThatTheOfficeNeeds`.
