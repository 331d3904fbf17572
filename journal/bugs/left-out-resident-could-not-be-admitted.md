# A resident whom another town had left out could not be admitted

**Found by** a model that had not written the code.

**How it showed.** `admit --new` refused her, since the list had her at another town. That had no letter to cancel, so a clerk had to delete a row of `elsewhere.csv`. Two towns could each do so.

**Cause.** The guard against second letters took a list for a roll.

**Fix.** `cancel --cause moved` at the old town gives a text for `--moved` if this vote's poll book lacks the id. It holds for one id and one office, and the old town then admits her no more itself. `admit --new` now also refuses one whom a correction left out because another town has her on paper.

**Cost.** The text is the clerk's word, and is in no log. So two desks with their own copies of the book can each give one. She is counted as a newcomer.

**Open.** That is *two-desks-release-one-resident*, and `TestTwoCopiesOfAPollBookLetAResidentGoOnce` is marked. No fix was built. The desks share only their office's log, so it takes a new kind of entry for a resident without a credential.

**Tests.** `TestACorrectionGivesTheDeadNoLetter` and `TestAResidentWithAnotherTownsPaperBallotIsNoNewcomer`. Both fail without the fix.
