# Voters who kept rejoining held a final batch whose floor needed one of them

**Found by** a model that tried to break [the fix for a late final run](final-run-starts-too-late.md), on real processes. That fix brought it, and its first repair left this much.

**How it showed.** The floor was 20 and the overtime 2 s. Nineteen waited on a round trip of 0.6 s, and three others lost their connections in turn and joined again at once. The final run began 1 s before the hard stop and was void, so none of the 22 was served.

**Cause.** A final batch without its margin waits until it has had its floor for 0.75 s. That was reckoned from the joins of those who were in line, and the twentieth was never so old.

**Fix.** The leader remembers when the batch first had its floor, and forgets that only when a run of the lane starts. On real processes the run now begins 3 s after last call, and serves all 22.

**Test.** `TestVotersWhoKeepRejoiningDoNotHoldAFloorThatNeedsOneOfThem`.
