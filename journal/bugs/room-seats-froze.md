# The waiting room throttled a sound city

**Found by** a model that had not written the code, in a power cut on many machines, and again by feeding a `Caller` made-up ticks.

**How it showed.** A city's runs took 3 s in place of 1 s for a cause of their own. It kept exactly 1,152 seats, and so served a third of those who came.

**Cause.** Seats were the best rate times the quickest stay. The one was forgotten just as fast as the other grew, so their product stood still. Where the rate held up, the same forgetting let the seats grow without end, which was *room-seats-keep-growing*.

**Fix.** Nothing is forgotten by the clock. The leader now and then halves its seats, and measures the quickest stay anew. [The design](../calling.md) has the numbers.

**What failed on the way.** The first form took the luckiest second for the quickest stay, and dropped the bound as soon as the room had lost its billboard. A run on many machines showed both.

**Cost.** A trial costs a large office about half a second of service in every sixteen.

**Tests.** In `room`: `TestACityWhoseRunsBecomeSlowGoesOnAtItsCapacity`, which served 42% before, `TestACityWhoseRunsAreSlowByFitsKeepsItsSeats` and `TestSeatsOutlastTheRoomUntilTheLineIsShort`. `TestSeatsDoNotGrowWithTheStaysThatTheyCause` and `TestARoomThatOpensNeedlesslyServesAsManyAsTheGate` have lost their marks.
