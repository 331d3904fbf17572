# With a short last call, the close comes before a cut uplink is noticed

**Found by** a model that read how a silence is noticed, and showed it on real processes. **Open.**

**How it shows.** `last_call` is 1 s. The town's line is cut 1.7 s before last call, and 40 voters begin then. It closes on time, and they are in no count.

**Cause.** A silence takes 3 s to notice, but `heardBy` in `line/claims.go` takes everyone as heard by the closing time.

**Not yet tried.** Take nobody as heard until another office has answered since last call.

**Test.** `simulation.TestAShortLastCallHidesNoOutageOfTheUplink`, which is expected to fail.
