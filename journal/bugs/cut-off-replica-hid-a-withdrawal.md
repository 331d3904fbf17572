# One cut-off replica hid a withdrawal, a cancellation and a used code

**Found by** a model that had not written the code, on real processes.

**How it showed.** Replica 0 lost its links to the other servers. The page offered a cancelled and a used code their questions, and `vote` and `check-choice` exited with 0 after a withdrawal.

**Cause.** An enquiry took one replica's word that all is open, and a replica without a leader answers from its old log.

**Fix.** `voter.Enquire`, which the commands and the check use, always asks for a majority. The page's foyer takes one replica's word only if that knows a leader. With no majority a voter may still go on to vote, but the answer is marked `Unseconded`. `vote` then says so, and a check that has heard bad news fails as not known.

**Cost.** The commands' enquiries take one more connection, and so do the page's during an election. An ordinary vote sends what it did.

**A replica that lies.** The foyer still believed one that lied, or had yet to notice that its leader was gone. The page now shows the questions on that word, and meanwhile has it seconded (`voter.Foyer.Second`). If a majority knows of a ballot, a cancellation or a withdrawal, the questions go again. A voter who has her answers waits for the majority. That costs each vote on the page one more enquiry, without keys. A full office is asked nothing, as before. The rehearsal's crowd does not make that enquiry, so its figures leave it out. Without a majority the first word stands, and the office refuses such a ballot when it is cast.

**Test.** `voter.TestOneReplicaDoesNotHideAWithdrawal`, `TestAFoyerHasALyingReplicaSeconded`, and the shard "a lying replica" of `page.TestBrowser`.
