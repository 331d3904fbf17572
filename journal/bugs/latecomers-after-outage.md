# Latecomers voted after an outage

**Found by** a model that read the history of loosened tests, and then dated wallets back on real processes. Another found the second cause with a wrong clock.

**How it showed.** After an outage of 3 s across the closing time, 40 voters who knew another town's count began late, lied about it, and turned the total. With one slow clock, 35 honest latecomers did the same.

**Cause.** The office took a voter's word for as long as it stayed open. And a door that had just started dated joins by its own machine's clock, as did a new leader and every briefing.

**Fix.** The [roll call](../roll-call.md). A door now holds a join undated until it knows the office's time, and a leader admits nobody until then. An outage over last call, or shortly before it, still lets liars in.

**Tests.** `TestOutageLetsNoLatecomerIn` has its 40 liars back. `TestVotersCannotTalkAnOfficeIntoServingLatecomers`, `TestADoorDatesNobodyUntilItKnowsTheOfficesTime`, `TestALeaderAdmitsNobodyByItsOwnClock`.
