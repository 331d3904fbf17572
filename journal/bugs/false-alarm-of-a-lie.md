# An honest office was told that a replica had lied

**Found by** a model that tested 0.7.0 as separate processes, with two referenda that close at different times.

**How it showed.** The link between the followers was down across the first close, and one follower's disk hung across the second. Its status then said that a replica had lied, for which the advice is to restart nothing.

**Cause.** The alarm paired a peer's demand with any body of the same purpose that lacked the peer's signature. A collection stops asking at a majority, so a lost signature never comes, and the two bodies were of different referenda.

**Fix.** Both bodies must have one subject (`record.Subject`). To ask again for the lost signature would only have made the alarm rarer. There is no cost.

**Test.** `TestAnAlarmTakesTwoBodiesForOneReferendum`.
