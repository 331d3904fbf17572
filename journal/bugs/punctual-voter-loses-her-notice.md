# A punctual voter lost her notice

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Her device slept through the close, or her later visit reached only one replica. She was told that she had not voted, her choices were dropped, and she was in no count.

**Cause.** A visit was measured on the monotonic clock, which stops in sleep. A notice that no majority had dated passed for none.

**Fix.** A visit also counts the time of day that has passed. An undated notice is reported as unconfirmed, so the choices stay.

**Cost.** A device whose clock is put forward during a visit says that it began earlier than it did.

**Tests.** `voter.TestAVisitLastsThroughSleepAndNeverGetsShorter`, `TestANoticeThatNoMajorityHasDatedIsNotGivenUp`.
