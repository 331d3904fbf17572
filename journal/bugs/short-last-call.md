# With a short last call, the close came before a cut uplink was noticed

**Found by** a model that read how a silence is noticed, and showed it on real processes.

**How it showed.** `last_call` is 1 s. The town's line is cut 1.7 s before last call, and 40 voters begin then. It closes on time, and they are in no count.

**Cause.** A silence takes 3 s to notice, but `heardBy` in `line/claims.go` takes everyone as heard by the closing time.

**Fix.** A lane closes only once half of the other offices have been heard since `heardBy`. If they are not, the silence is noticed first.

Our first idea was to put off the hearing itself. That would have taken a lying latecomer's word after the closing time, so only the close waits.

**Cost.** With a `last_call` of about 5 s or less, the close waits for one round trip to the other offices.

**Test.** `simulation.TestAShortLastCallHidesNoOutageOfTheUplink`.
