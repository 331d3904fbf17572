# A keeper could forget a term, and still say that it knew

**Found by** a model that had not written the code, in the simulator, in one of 1,357 runs of random disk faults.

**Cause.** A keeper that finds damage in its copy stores that its memory is unknown. It cut the damage off first. If it then lost its power, or its disk was full, nothing showed the loss. Since [refills resume](../refills.md), a power cut alone can leave such damage.

**Fix.** The new memory is written over the damage, and the rest is cut off afterwards. 2,000 runs pass.

**Cost.** A damaged copy takes two more syncs to open, and room for one more record.

**Test.** `keeper.TestNoRunOfDiskFaultsHidesAForgottenTerm`.
