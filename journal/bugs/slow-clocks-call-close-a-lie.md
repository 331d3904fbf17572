# Witnesses that could not tell the time held up a close

**Found by** a model's storms on real processes.

**How it showed.** A town and two of its three witness offices each had a replica off and a slow clock. The follower dropped the honest close, the town never sealed, and the alarm called the leader a liar.

**Cause.** The [fix for early closes](early-close.md) took each witness office's time to be what a majority of its clocks had reached. That can show that a time has come, and never that it has not.

**Fix.** An office whose answers lie on both sides of a time says nothing of it. The alarm needs one that is short of it.
If no witness office can tell, the follower still waits, for any of the replicas that are off. To believe the leader then would let a liar close early.

**Test.** `TestWitnessOfficesThatCannotTellTheTimeHoldUpNoClose`.
