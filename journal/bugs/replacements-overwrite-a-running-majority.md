# Two replacements overwrote what the old majority had just saved

**Found by** a model that had not written the code, on real processes.

**How it showed.** The line between a town's two sites failed under load, and the two replicas at the far site were replaced beside the third. Up to a hundred ballots with receipts were lost, although no disk was.

**Cause.** The replacements became sure because one of their peers was. So their election was no fence, and one keeper office decided it, while the old leader wrote to the others.

**Fix.** A replica whose start needed a reading is unsure until it knows of a leader. Any other election needs majorities of all keeper offices but one, so no earlier leader can still get two copies.

**Cost.** That of [the rules](../two-copies.md).

**Tests.** `replica.TestReplacementLeadsOnlyOnceTheOldLeaderCanWriteNowhere`, `witness.TestWhenAnElectionCounts`.
