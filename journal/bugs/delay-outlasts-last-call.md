# A dropout's delay outlasted last call

**Found by** seed 10 of `TestQueueDrainsWithJammersAndDropouts`, once another change had shifted the simulator's random numbers.

**How it showed.** A voter left five runs, and was back 1.4 s before last call. The office had her wait 4 s, so she missed the final batch and was stranded.

**Fix.** The delay is at most half of the time until last call. A cheat gains a few more runs to leave, but nobody waits for such a voter.

**What failed.** At first each of those runs doubled the delay too. With seed 17 a cheat so earned a minute, and was still waiting 45 s after the close. A delay that is cut short now doubles nothing.

**Test.** `TestADropoutsDelayEndsBeforeLastCall`.
