# `init` asked too little disk of a holder

**Found by** a model that had not written the code. With 32 long questions a holder's log took 1,400 bytes a ballot, where 768 were allowed.

**Cause.** Each batch repeats the key set, and the estimate left that out.

**A fix that was undone.** One figure was both what `init` asks for and what a keeper holds back from its copies. With the key sets in it, a keeper refused every copy with 37 GB free.

**Fix.** `init`, `check` and `deploy` ask for the whole. A keeper holds back the earlier figure at first, and more as its own log grows, up to the whole.

**Cost.** A holder of many long questions is asked for many times the disk, as if all lodged in the smallest batches.

**Test.** `TestAHoldersDiskAllowsForTheKeySetInEachBatch`, which fails without the fix.
