# A check never found two replicas that had moved

**Found by** a model that had not written the code, on real processes.

**How it showed.** A voter had only the frozen manifest. `check-choice` exited with 3 ten times of ten at a healthy town, and `vote` missed a withdrawal.

**Cause.** A check and an enquiry dial each replica once. The one that had stayed told of the new addresses after the others had had their turn.

**Fix.** A check or an enquiry that gets no majority begins again if the manifest has learnt an amendment meanwhile. Amendments are signed, so no replica can keep that going.

**Cost.** If the old addresses drop their packets, the first try runs to its time limit before the second begins.

**Test.** `voter.TestReplicasThatHaveMovedAreAskedAgain`.
