# A new leader took served voters for lost ones

**Found by** a model that had not written the code, on real processes. No release had it.

**How it showed.** A town had two questions, and its last three voters answered one. They got their receipts and left, and the leader was restarted within two seconds. The seal said `cut-short`, and the audit said that the outcome could have been changed.

**Cause.** A new leader counts the last voters who lack a ballot as having hung up. It took them from a guestbook, which forgets a served voter only at its next look, and asked whether they could still vote in any question.

**Fix.** Only the lanes that a voter asked for count, both in the guestbook and among the waiters of the log.

**Test.** `simulation.TestAFailoverMissesNobodyWhoHasCastAllThatSheAskedFor`.

**Cost.** None.
