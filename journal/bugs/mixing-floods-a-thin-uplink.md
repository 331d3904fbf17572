# Mixing flooded a thin uplink

**Found by** a model that had not written the code.

**How it showed.** On 256 kbit/s a town had mixed none of three batches 130 s after the close. On 2 Mbit/s, one with 32 long questions sent 23 MB and sealed none. In mid-vote, 39 of 40 voters got no receipt.

**Cause.** A link left out repeats only of its own messages. All lanes began at once, each round turned to another holder's replica, and both followers joined in after 2 s.
Each batch carried the key set four times, with up to 138 kB. Closings, warrants and seals were repeated likewise. Transcripts of under 32 KiB went to each keeper's replica separately, and the polls of keepers took a quarter of the line.

**Fix.** `uplink.Line` knows whether the office's line is busy, and tells the followers. The mixer, the keyring and the publisher ask it before they repeat anything.
Batches need a place in a window, which begins at 64 kB of deposits and is fitted to the line. While a lane is open, a slow batch is followed by a pause for the voters' entries. A replica gets the key set once.
On a busy line, pieces of over 2 KiB cross it once for each keeper office, and polls are 5 s apart.

Two attempts failed in the simulator. A limit on excuses that ran from each question's own start ended while other lanes were rightly using the line, so it now runs from the office's last mixed batch. And a leader that paused for as long as the line counted as busy had its followers step in first.

**Cost.** On a wide line, many batches take up to three rounds of mixing in place of one. A peer that pretends to be slow can put a repeat off by about 45 s, or longer with large batches, where it was 4 to 10 s.

**Tests.** `TestOnTheSlowestLineACloseSendsEachBatchOnce`, `TestOnTheSlowestLineReceiptsGoOnWhileBatchesAreMixed`. The simulator's `world.Line` is a shared line.

**Then** 32 questions of 32 options on 2 Mbit/s still gave only 22 totals in 90 s. A trace of real processes showed two more causes.

- The line counted as thin only if every keeper's last large piece had been slow, and those that were not in use kept their old pace. So all four got each entry. Now only recent pieces count, and a busy line stays thin for 30 s. Without that second rule, bursts of acknowledgements still let the further copies through (`TestNeitherAnOldPaceNorABurstHidesAThinLine`).
- Each question's opening put the key set of 138 kB into the log again. The entry now leaves it out, and its effect has it (`TestNoQuestionAddsTheKeySetToTheLogAgain`).

All 32 now come within the 90 s, with two copies of each entry, but with little to spare.

**Still open.** In a traced run the two further keeper offices still got their copies during the close, which was 4 of its 17 MB. More patience with the first keepers while a thin line is busy has not been tried.
