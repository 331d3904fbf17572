# A burst of runs shared a line that had turned slow

**Found by** the oracle of the close, once its excuses were cut down.

**How it showed.** A line had once carried a run quickly, and then turned slow. Five runs started together, shared it, and none would have been through within the 90 s that a run's key allows.

**Cause.** One quick run made a leader trust its line with any number of requests, for as long as nothing had crawled.

**Fix.** The line is trusted with twice the requests that it had when it last carried one quickly, and with two at least. So the trust falls as the load does, and a burst after a quiet time begins with two, as in TCP's slow start.

**Not taken.** A fixed limit would throttle a city, which needs hundreds of runs at once. A limit by the runs of the last seconds would shrink to two whenever a relay takes longer than that, which is just when an office is busiest.

**Cost.** A burst of n runs after a quiet time takes up to log₂ n rounds to a relay in place of one. We did not measure that on real processes.

**What remains.** A line that fails in the midst of a rush has requests on it. An office that mixes r runs a second, at t seconds each, has r × t under way at any moment, and bytes that a socket has taken cannot be called back. Those runs may be void, and are repeated one at a time.

**Test.** `TestABurstOfRunsFitsALineThatHasJustTurnedSlow`, which was marked as failing.
