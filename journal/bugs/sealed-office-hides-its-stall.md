# A sealed town that could save nothing said that it was well

**Found by** a model that had not written the code, on real processes.

**How it showed.** Cut off from its keepers while its paper polls were open, it saved no order, and `/healthz` said `ok`. So did replicas whose writes to `data/proofs` hung.

**Cause.** The status left out every stall once the seals existed, and nothing timed a write of proofs.

**Fix.** The exception is deleted. A write of proofs that takes over 5 s is reported.

**Cost.** The last offices that run after a vote say that they are stalled.

**Tests.** `simulation.TestSealedTownSaysThatItCanSaveNothing`, `replica.TestReplicaWhoseProofsHangSaysSo`.
