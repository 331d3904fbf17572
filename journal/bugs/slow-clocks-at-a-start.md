# A town that started with slow clocks counted latecomers, and one with clocks set back took no return

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town restarted with clocks that were 30 s slow, while all its keepers' were right. Ten honest voters who began after the closing time were counted. A town whose clocks were set back while it ran closed on time, but `return` said that its polls were open.

**Cause.** Keepers could [never take the time forward](../office-time.md), since a town with slow clocks hears just what a right one hears from fast keepers. And `return` went by the machine's clock in the status.

**Fix.** At a start, when an office has only its own clocks to go by, most of its keeper offices overrule it if they agree and are at least three, and it waits up to 3 s for those that could still do so. The status has the office's `time`, and `return` goes by that.

| Option | What decided |
| --- | --- |
| Any majority of the keepers | With two or three keepers, two wrong offices would close a right town for good. `TestFastClocksOfSomeOfficesCloseNoTownThatIsUpset` forbids that |
| The last time in the log as a floor | It shows nothing if the clocks are slow by less than the town was down |
| Take no voter while the two times disagree about the close | It needs a new kind of interruption in the seal, and fast keepers could then stop a town for a day |
| Four keepers | Our first version. It left the bug in the federation of four in which it had been shown |
| Most keepers, and at least three (kept) | To do harm, three or four offices must be wrong alike, and the town must restart meanwhile |

A check by another model found that the first keeper to come back from a power cut could settle the slow time for good. No time is now firm until the start is over. It found a worse fault too, which the fix had made: fast keepers overruled one restarted replica, and once that was elected it closed a town that had run all along. A replica that starts now takes the firm time of any peer. It also showed that an office with three keepers stays slow while one of them is down, and raises no alarm. That is not mended.

**Cost.** That last case now closes a town early, where it did not. An office with one or two keepers is as late as before, so the bug remains in federations of two or three offices.

**Tests.** `replica.TestFastKeepersOverruleNoOfficeOfWhichOneReplicaHasRunOn`, `TestTheFirstKeeperThatIsBackDoesNotSettleATownsTime`, `TestATownThatStartsWithSlowClocksGoesByItsSixKeepers`, six cases of `clock.TestDecide`, and `TestAStatusGivesTheOfficesTimeBesideTheMachinesClock`.
