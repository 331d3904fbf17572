# The steps for a correction lost a late paper ballot

**Found by** a model that tried to break [the rule that a roll serves one manifest](corrections-past-the-record.md), on real processes. A desk handed out a paper ballot after `list paper` was saved. That resident was on no list, and voted online under the corrected manifest.

By reading, it also found that no list showed the dead, that the steps needed the old replicas to answer, that the list was of one question only, and that a correction which opens at once left no time to cancel.

**Cause.** The steps kept the first vote's paper ballots good. So they were safe only if a list was complete, and was carried out before the opening. Nothing made sure of either.

**Fix.** The steps no longer rest on that list. Nothing of the first vote counts, and only a paper ballot with the new fingerprint is counted. Whoever is missing from `list paper` has a void ballot and one new letter.
The dead are left out of the new roll, so there is nothing to do before the opening. The desks close first, and `list` now has `died` and `other`.

**What is left** (*correction-forgets-orders*). These are steps for officials, and no command checks them. The program never sees a paper ballot.
`roll import` could ask the old office for the dead, but it is not told that it makes a correction, and those replicas may be broken. To stop the old office from taking orders needs a new kind of order. We tried neither.

**Test.** `referendum.TestAListOfASharedBoxCancelsInEachPollBookOnlyItsOwn` runs `list died`. `TestACorrectionGivesTheDeadNoLetter` is expected to fail. The new steps were followed once on real processes. The script that showed the bug follows the old ones, and still ends as it did.
