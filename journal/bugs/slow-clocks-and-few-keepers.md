# A town with slow clocks and few keepers counted latecomers

**Found by** a model that had not written [the first fix](slow-clocks-at-a-start.md).

**How it showed.** A town restarted with slow clocks, and fewer than three keeper offices answered with the right time. It counted voters who began after the closing time, and raised no alarm.

**Cause.** It hears just what a right town hears from fast keepers, and it went by the earlier time so as not to close early. But it need not choose at all.

**Fix.** A town that starts has no time while a keeper is ahead of it, and either no keeper bears it out or more say otherwise. It then dates no voter, closes nothing, and raises an alarm. Once either's clocks are set, its doors report that span as `down`, and it is made up. Three keepers still overrule it. Other offices go by the earlier time as before, since that only delays them.

**Not chosen.** To serve until the keepers' time reaches last call would cost less. But doors date tickets by the leader's word, and a follower takes that word as firm, so the doubt would have to travel in every heartbeat.

**Cost.** In a federation of two or three offices, or with most keepers down, a town that starts with clocks over 2 s behind its keepers' takes no voters until somebody sets them. So does a right town whose keepers are all fast. A town that is running or only paused is not touched.

**Tests.** `TestATownThatStartsWithSlowClocksAndFewKeepersCountsNoLatecomer`, and six cases of `clock.TestDecide`.
