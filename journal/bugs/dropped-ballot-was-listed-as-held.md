# The list of questions said that a dropped ballot might still count

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town closed below its floor. On another device, `vote` without choices said that the ballot "counts only if enough others vote by the close". Neither it nor `check-choice` spoke of the paper polls.

**Cause.** The list had its own reading of a briefing, which looked at the held lanes before the hours. A test demanded those words after the close.

**Fix.** The list uses `Enquiry.Fate`, as the check does. All three places in the commands take the advice on paper from one function. It has no cost.

**What is left.** The page's check on a second device says that the ballot is not counted, but not that its voter may vote on paper.

**Tests.** `TestTheListOfQuestionsTellsOfAHeldBallot` now demands the old words before the close, and the new ones after it. `TestAVoterWhoseTownMissedTheFloorIsToldOfThePaperPolls` covers `check-choice` too.
