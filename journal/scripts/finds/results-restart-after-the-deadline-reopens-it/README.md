# A restart of 34 ms, a minute after a firm deadline, lets all latecomers count (rank 4, d73064d2)

**Promise.** protocol.md allows it by its letter ("an interruption whose way back reaches past last call"). The journal speaks of "trouble around last call".

**Steps.** A latecomer is refused 60 s after the deadline. The leader is restarted with SIGTERM. 40 s later she is counted. The seal lists 34 ms, and the results name no interruption, since it is under a second. CONTROL=1 restarts nobody, and she is refused again.

**Cause.** `mayHaveKeptOut` counts interruptions that began after every punctual voter had been heard, and for good.

**Fix.** Count only those that began by last call plus `Hearing`, and what chains on to them; or say so in plan.md. 0.11.0 has no firm deadline.
