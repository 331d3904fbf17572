# Voters who went home passed for an outage

**Found by** `TestRandomClose`, in one of 4,000 new seeds that a model ran (702945). It was shown only in the simulator.

**How it showed.** After a failover just past one question's last call, the office waited until its hard stop, and the seal called every non-voter *uncounted*. All who had come in time were served or listed.

**Cause.** The new leader gave 39 voters a time for a later question. The line's return then looked like a rush, which called that gathering off. They went home all the same. The leader asked its calendar whether it would give them a time now, and so took them for half of the line going missing.

**Fix.** It goes by the time that it gave each voter. That also keeps a reserve for them.

**Cost.** A voter who was given a time that is still to come is no sign of an outage, though its gathering was called off. That was so already while one stood.

**Test.** `TestVotersWhoGoByATimeThatWasCalledOffShowNoOutage`.
