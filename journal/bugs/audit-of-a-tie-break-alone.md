# The audit of a tie-break alone passed a certificate that had lapsed

**Found by** a model that had not written the code, on real processes.

**Cause.** A certificate of `not_needed` lapses once both texts are carried. An audit of the tie-break alone cannot know that, and did not say so.

**Fix.** It has a note that says so. Its status is still 0, since all that it was asked to read is right.

**Test.** None but the script that showed it.
