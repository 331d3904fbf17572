# A town that was counting could be recorded as failed

**Found by** a model that had not written the code, by reading. The simulation then showed it.

**How it showed.** Officials repeated a refused `declare-failed`. The moment that the town closed, the parent recorded it, and the total lost all of the town's ballots.

**Cause.** A town objected only while it was open or under the embargo, and a parent only while it waited for a child. Neither did while it mixed, counted or sent its seal. No objection counted after the hard stop, which is just when an embargoed count begins.

**Fix.** Every office that has a leader objects, and the answer "idle" is gone. An objection holds for one more overtime after the hard stop. The command goes by the same time.

**What failed.** At first it took a majority's own word after the hard stop, so that a liar would gain no more time. A model that had not written that showed that a town which was cut off from its parent alone was then written off. `TestATownThatIsCutOffFromItsParentIsHeardAfterItsHardStop` has the case.

**Tests.** `TestATownThatHasYetToCountIsNotRecordedAsFailed` fails without it. `TestARunningTownThatCannotCountIsRecordedAsFailedOnceItsSealIsDue` holds the limit. `TestSealRacesDeclaration` and one case of `TestWithoutHoldersADeclarationNeedsTheTownsOwnWordOrSevenDays` needed a running town to be recorded. Their parent now does not hear its objection.

**Cost.** A running town that cannot count can be recorded as failed only 20 minutes after the closing time, or once it is switched off. One lying replica of an office or of its keepers can hold a declaration up for as long. One whose count takes longer than that can still be written off.
