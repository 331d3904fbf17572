# Voters on another network hid a blackout

**Found by** a model that tested the [first rules for blackouts](voters-network-down.md) on real processes.

**How it showed.** Most voters' network was down across the close, and five voters on another got through. The office closed, and 35 of 50 punctual voters were in no count. After a failover 45 were.
A line on the office's own network hid an outage of the uplink in the same way.

**Cause.** Each rule took a voter who could reach the office as proof that all could.

**Fix.** A blackout ends when half of those whom it took are back. The log says how many a new leader must get back, where it only said that there was a line.
No line vouches for the uplink. When a silence of the other offices ends, they say how long they have been running, and it was this office's outage if one of them ran through it.

**What we weighed.**

- Only the lost voters could end a blackout. Then three who go into a tunnel at noon hold the office until its hard stop. So others count too, at an eighth.
- Naming the line in the log. A busy office has served those names before it fails over, so the log has a number.
- Telling networks apart by address. Proxies and carriers' address translation hide them.
- An earlier rule waited 4.2 s after the other offices' silence, for the first voter who had been kept out. A few voters can all take longer.
- That rule also excused a leader's first 15 s, since we thought that its links were slow to open. In truth it waited for each answer before its next ping, so a round trip of 2 s made a silence of 3 s.
- A new leader first took a silence that the last had not yet judged for a blackout. A seal then said *uncounted* after the other offices had only paused. So it did if the silence had put off the roll call. The log now has when a silence began, a new leader asks the others itself, and the roll call stands unless the silence was the office's own.
- The number was first lowered once a run's entry had been applied. A storm killed the leader in between, and the next waited until the hard stop for voters who had their receipts. It is now lowered in the turn that proposes the entry.

**Cost.** The way back now begins when half are back, not one. A cut between the offices that spares the voters costs a whole way back, since the office cannot tell that it did. What is left is [*outage-without-a-trace*](../limits.md).

**Tests.** `TestVotersOnAnotherNetworkEndNoBlackout`, `TestOneVoterWhoComesBackHidesNoBlackoutFromANewLeader`, `TestALineInTheTownHallHidesNoOutageOfTheUplink`, `TestAnOfficeMakesUpNoTimeThatOnlyTheOtherOfficesLost`.
