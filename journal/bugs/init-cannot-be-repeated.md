# After a full disk, `init` refused its own half-made directory

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** The second try said what it says of a live replica's directory.

**Cause.** It filled the final path, and left what it had written.

**Fix.** After an error it takes back all that this run made.

**Test.** `referendum.TestAFailedInitLeavesNothing`.
