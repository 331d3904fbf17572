# A woken leader that was cut off had a slow voter join it again

**Found by** a model that read the fix for [standstills](standstill-sends-everyone-away.md), and tried it on real processes. That fix caused it.

**How it showed.** A leader was cut off from its peers just before last call, and then paused for 1.25 s. A punctual voter on a round trip of 0.9 to 1.3 s was stranded in 8 of 10 tries, and in none before that fix.

**Cause.** While it caught up, the leader had its voters join again in place of sending them away. After last call a join takes two round trips, so she was refused 2.1 s later, and reached the new leader after the final batch. We had counted only the 0.75 s.

**Fix.** Only a voter whose two round trips fit into that time keeps its connection. Any other is sent away at once, as before.
On real processes those on 0.9 to 1.2 s are served again. At 1.3 s she was lost in 4 of 11 tries, and in 3 of 10 before either fix. That is *cut-off-leader-holds-a-slow-voter*, which the same model showed from 0.9 s up with no pause.

**Test.** `TestAWokenLeaderThatIsCutOffHoldsNoSlowVoter`. Its first form passed without the fix, since its voter came a round trip too late to be in that leader's line.
