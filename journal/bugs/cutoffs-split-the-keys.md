# A cutoff could cut a town off from all other offices

**Found by** a model that had not written the code, on real processes. Both cases came with [cutoffs](replaced-official-amends-a-server.md), and were never released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two pairs of officials signed one request. When one of them was replaced, the town went back to its old keys, and the others did not | Each server had only the first copy, and the cutoff kept only what the old key had signed in its own office's copy | A cutoff keeps every amendment that was logged in time. A void copy no longer hides a good one |
| All of a town's servers were amended while it was cut off and a signer was replaced. It never linked again | Its peers refused its amendments, and a refusal brings no list | After a refusal, a server asks for the list |

**Tests.** `TestAnAmendmentStaysInForceIfAnyOfItsCopiesDoes` and `TestAServerWhoseAmendmentIsRefusedStillLearnsThePeers` failed before the fixes.

**Cost.** A cutoff has 32 bytes for each amendment at its office and that office's children.
