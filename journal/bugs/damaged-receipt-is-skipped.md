# `verify` skipped a receipt whose first line was damaged

**Found by** a model that gave `verify` damaged copies of receipts from real processes.

**How it showed.** A copy lacked its first character. `verify` checked only the second receipt and exited with 0, although the first was in no total.

**Cause.** The PEM decoder skips a damaged block. The guard against that counted first lines, so damage there hid the block from both.

**Fix.** Last lines are counted too, and the larger number holds.

**Test.** `TestNoLostCharacterHidesAReceipt`.
