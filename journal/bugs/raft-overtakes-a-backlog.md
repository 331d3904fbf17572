# A message could leave before its flush

**Found by** CI: `TestRaftOvertakesABacklog` failed once there, and in 1 of 2,000 runs by itself.

**Cause.** A turn queues its messages, and they are meant to leave at the flush, the urgent ones first. A writer that had not yet ended after an earlier message took them as they were queued, so a large one could get ahead of a heartbeat of the same turn.

**Fix.** The writer sees only what has been flushed. The old test is unchanged.

**Test.** `TestNothingLeavesBeforeItsFlush` holds the writer up, and so fails every time without the fix.
