# An office closed while its voters' network was down

**Found by** the project's own list of limits, and shown on real processes by a model that dropped all voters' packets across the close.

**How it showed.** 45 punctual voters were in no count, and a proposal was carried 30 to 0 that they would have defeated.

**Cause.** The leader learnt of such an outage only from voters who got through afterwards. It also forgot a voter 5 s after its connection ended.

**Fix.** Blackouts, and claims that do not expire. [roll-call.md](../roll-call.md) has the rules, the wrong turns and the cost.

**Tests.** `simulation/blackout_test.go`, `TestAVoterWhosePacketsStopIsHungUpOnAndASilentOneIsNot`, and `TestRandomClose`, also with `-dark`.
