# The audit of a tie-break alone passed a certificate that had lapsed

**Found by** a model that had not written the code, on real processes.

**Cause.** A certificate of `not_needed` lapses once both texts are carried. An audit of the tie-break alone cannot know that, and did not say so.

**Fix.** Such an audit is incomplete, and says that the texts must be audited with it.

**Test.** `canvass.TestATieBreakIsOpenedOnlyIfBothTextsPass`.
