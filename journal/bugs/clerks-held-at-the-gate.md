# Clerks' commands did not pass an overloaded office's gate

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** `cancel` and `voted` took 5 to 36 s in a rush, and 6 of 36 failed.

**Cause.** They, `list` and `recover` made their clients without the mark that `extend` has.

**Fix.** They have it.

**Test.** `referendum.TestEveryOfficialsCommandPassesTheGate`.
