# A leader whose time source ran fast closed the vote while a follower was down

**Found by** a model that shifted the clocks of real processes in small steps. No real machine's clock was touched.

**How it showed.** One follower was down. The leader's time of day and steady clock gained 1 s every 0.5 s, 45 s in all. All 30 voters who came 30 s before the close were told that voting had closed.

**Cause.** While two clocks differ, the time goes on as last agreed, and it does so by the leader's steady clock. No step was long enough to be seen as a [leap](leap-of-one-time-source.md). The witnesses' clocks could only move the time forward.
A replica also kept the latest time that it had agreed, for a minute. That ran fast too, so it could come back into use if a replica died later.

**Fix.** The time passes what a majority of the office's clocks have reached only as far as the witnesses' offices allow. The limit is where more of them are short of a time than have reached it.
It is not the time that they have surely reached: an office with a dead replica and a slow clock has surely reached only the slow one's.
The latest agreed time is no longer kept. It was there for late messages, which no longer make a peer's clock look slow.

**Cost.** None while all replicas are heard, and no more messages. With a replica down and a slow clock among the rest, a witness's late answer sets the time back by its delay, until a prompt one comes.
If every witness office has a dead replica and a slow clock too, it stays back by that much. That was [mended later](late-witnesses-set-the-time-back.md).

**What remains.** The witnesses' readings are carried along between two heartbeats, so the time can be up to about 2 s ahead. The case in which no witness office answers was [mended later](fast-clock-without-witnesses.md).
Just after a leap, a leader was also seen to sign a few false refusals of *closed*. Each of those voters asked another door and was served. That was not followed up.

**Tests.** `replica.TestFastTimeSourceDoesNotCarryTheClockAlong`, `replica.TestSlowWitnessesDoNotHoldTheClockBack` and `TestAFastTimeSourceCostsNoVoteWhileAReplicaIsDown`.
