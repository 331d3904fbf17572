# A city with many paper voters never got its record

**Found by** a check of the public tools on real processes, which a model ran on 0.7.0.

**How it showed.** With 12,000 cancellations and 60 ms of distance, `results --format record` exited with 3 every time.

**Cause.** Reading the log's orders had 4 s in all, and each try began afresh.

**Fix.** It goes on while data comes. A record waits for it, and other readers for 4 s, after which a later one has it.

**Test.** `results.TestARecordWaitsForALongLog`.

The same 4 s made every office `unknown` on a round trip of 1.5 s, as a model saw by reading. The command now waits as long as its client does (`results.TestAPatientReaderGetsACountOverASlowLine`); the pages keep the 4 s.
