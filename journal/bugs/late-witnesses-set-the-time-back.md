# Late answers of the witnesses set an office's time back for good

**Found by** a model that tried to break [the fix for a fast time source](fast-time-source.md), on real processes. That fix brought it. **Open.**

**How it shows.** Each of three offices has a dead replica, and a follower whose clock is 30 s slow. Packets to one are 4 s late for 7 s. Then 25 voters who begin 2.5 s after the closing time are counted.
With those faults the seal also waits for the slow clock, as it did before that fix.

**Cause.** A late answer makes a witness's clock look slow, and the witnesses now bound the time from above. Only a majority of an office's clocks can lift it again, and there each majority has the slow one.

**Why it stays.** An answer does not say which call it is to, so its delay is not known. It should echo the caller's steady clock, as a peer's message does. That changes the witnesses' messages, and was not tried.
The fix that brought it stays too: without it, two faults took the vote from a whole town.

**Test.** `replica.TestLateWitnessesDoNotSetTheClockBackForGood`, which is expected to fail.
