# Five more signs that the close misread

**Found by** models that had not written the code. The first showed on real processes, the second in the oracle, and the others were read and then shown in the simulation.

| How it showed | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| Twelve slow voters at last call gave `cut-short` with no fault | The rounds in which a door dates a punctual voter counted as a wait | They are taken off | `TestSlowVotersAtLastCallLeaveNoMark` |
| An office closed 100 s late, with `cut-short`, after all had their receipts | Held voters had come back by new connections, and their old ones were missed | A goodbye on one answers for all | Village seed 2004420 |
| One holder of fifty test codes ended a blackout, and 17 went unserved | Each code counted as a voter who got through | None does | `TestHoldersOfTestCodesCannotEndABlackout` |
| A new leader missed nobody who had voted in an earlier question, and 40 went unserved | Any spent lane counted as an answer | A closed one does not | `TestANewLeaderMissesThoseWhoVotedInAnEarlierQuestion` |
| A voter whose lodgements had failed in the morning was not waited for at the close | Vain requests counted for a whole term | A visit that begins by last call, a minute after the last join, starts afresh | `TestTroubleInTheMorningCostsAVoterNoWaitAtTheClose` |

**What failed.** Counting [hang-ups after trouble](short-cut-loses-voters.md) had made village seed 2005805 close late. A paused door's stale joins are now ignored in every state.

**Cost.** A voter who hangs up within 15 ms of joining is not missed. One who has voted in another question that is still open is still not expected by a new leader.
