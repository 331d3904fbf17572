# A last voter was cut off, and her door never noticed

**Found by** a model that had not written the code, on real processes.

**How it showed.** The network of two busy towns failed while each served one last voter: one had been asked to lodge, and the other's receipt was on its way. Ten more punctual voters of each town stayed until it was back. Both towns closed on time, and neither seal had a mark.

**Cause.** A door looked for stopped packets only when it wrote to a connection, 3 s or more after the voter's last frame. In the first town it had stopped writing by then, because her next join was overdue. In the second it had hung up on her, since the leader sends an answered voter nothing and the door took the leader for silent. The simulator reported stopped packets whether or not anything more was written, so no test had shown the first.

**Fix.** Noticing no longer depends on what the door does next.

- A connection has a timer, which looks for stopped packets if nothing more is written.
- A process reports a connection that ends with stopped packets even after the door has hung up, and the door tells the leader whose it was.
- A door that has no leader tells the next one, if that comes within 3 s. Later news may be of the door's own outage.
- The leader keeps telling a door that it is there while an answered voter has yet to leave.

The weight of that sign, and the rule of the close, are as they were. Both towns now wait, and count all ten.

**Tests.** `transport.TestAVoterWhosePacketsStopIsNoticedThoughNothingMoreIsSent`, `door.TestALeaderLearnsThatAVotersPacketsHaveStoppedInEveryState` and `simulation.TestADoorKeepsALastVoterWhoOwesHerGoodbye`. `TestALastVoterWhoIsCutOffIsNoticedAtEachStep` guards the whole way to the seal, and passed before too.

**Cost.** One timer for each connection. These are calm closes in the simulator, with this fix and the two that [changed the tickets](../tickets.md). The same eight seeds are marked before and after.

| Closes | Marked before, and after | Late before, and after |
| --- | --- | --- |
| 100 of `TestOrdinaryEvenings`, with one voter a second | 1, 1 | 0, 0 |
| 100 with five voters a second | 7, 7 | 0, 0 |
| 200 of `TestCalmRushes` | 0, 0 | 0, 0 |

On real processes a last voter who loses her signal just as she lodges is now noticed, as she already was in the simulator. No office can tell her from the first victim of an outage, so such an evening gets the mark or the wait that the rule gives that sign.

**A lost goodbye costs more now.** Another model that had not written the change found this on real processes. A town has twenty arrivals in ten seconds, and then a last voter who gets her receipt, but whose own packets stop before she can acknowledge it. Nobody else comes. The town waits until its hard stop, and its seal says `cut-short`. 0.11.0 closed on time with no mark, because its door hung up on her first.

The office gets the same bytes from her as from the last voter of the second town above, whose receipt was lost and behind whom ten waited. So it waits for both or for neither. We chose the wait, since the other choice loses votes. A mark without the wait would own up to those ten and still refuse them. This is a case of the known issue *lost-goodbyes-pass-for-a-blackout*, and [new evidence](../ringing-back.md) has since mended it. The simulator showed no change in the table, since it had always noticed such a voter.
