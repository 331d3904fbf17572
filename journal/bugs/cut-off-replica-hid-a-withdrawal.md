# One cut-off replica hid a withdrawal, a cancellation and a used code

**Found by** a model that had not written the code, on real processes.

**How it showed.** Replica 0 lost its links to the other servers. The page offered a cancelled and a used code their questions, and `vote` and `check-choice` exited with 0 after a withdrawal.

**Cause.** An enquiry took one replica's word that all is open, and a replica without a leader answers from its old log.

**Fix.** `voter.Enquire`, which the commands and the check use, always asks for a majority. The page's foyer takes one replica's word only if that knows a leader. With no majority a voter may still go on to vote, but the answer is marked `Unseconded`. `vote` then says so, and a check that has heard bad news fails as not known.

**Cost.** The commands' enquiries take one more connection, and so do the page's during an election. An ordinary vote sends what it did.

**What is left.** The foyer still believes one replica that lies, or that has yet to notice that its leader is gone. Asking a majority there would double the enquiries of every vote. The office refuses such a ballot when it is cast.

**Test.** `voter.TestOneReplicaDoesNotHideAWithdrawal`.
