# A replica that stopped could drop its last messages

**Found by** a model that had not written the code, by reading.

**Cause.** It slept for 20 ms and closed its links, whatever they still held.

**Fix.** It waits until each peer's machine has acknowledged all, for up to 250 ms.

**Test.** `TestWhatWasSentBeforeADrainOutlivesTheClose`, which loses its message with the sleep.

**Cost.** If a linked peer has just gone silent, the next leader is elected up to 230 ms later.

**What is left.** A run whose relay stops is still void, and its voters go again, 0.4 to 1.4 s later. Leaders hold a relay's keys up to 30 s ahead, so the relay would have to stay that long, or recall them by a new message. Neither was built.
