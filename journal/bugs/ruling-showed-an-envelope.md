# A ruling on one envelope showed its choice

**Found by** a model that had not written the code, in a voting day from the manual.

**How it showed.** A recount that admitted one contested envelope was published without a question, whatever the margin.

**Cause.** The command compared the ballots received, which had not changed.

**Fix.** It compares the opened ones too. A few are admitted only if the outcome can depend on them, or if officials state that they were mixed in the box. No program can check that statement: a late envelope and an overlooked ballot give the same figures, and refusing both would make a miscount incorrigible. The guide's recount now needs `--miscounted 1`.

**Cost.** An envelope that cannot matter stays contested.

**Test.** `canvass.TestNoRulingOnOneEnvelopeShowsItsChoice` and `TestARulingIsPublishedOnlyIfTheOutcomeCanDependOnIt`.

**What that missed.** A second model found that envelopes which were ruled invalid passed for cover, and that a guest's decisive envelope was refused. `canvass.TestRejectedEnvelopesHideNoAdmittedOne` shows the first.

**Why *recount-shows-a-ballot* stays.** Take a box with 1,101 ballots and a return of 1,100. In one town the last ballot stuck to another in the box, and in the other it came late in an envelope. Both towns have the same log, the same first return and the same second command. So a program takes both or neither, and refusing the first would leave a false count that nobody can correct.

**No fix exists that keeps the totals exact.** Two exact counts that differ by one ballot show that ballot's choice, and the first cannot be taken back once it is public. The choice harms nobody if the ballot was mixed in the box, and is one voter's if it came in a late envelope. Which of the two it was is a fact about paper in the officials' room, and no input of the program depends on it except their word. Asking for that word earlier, as a mark on each contested ballot in the first return, only moves the false statement. Two counts that are equal by chance are the same case: a corrected name of a town and a new count of another town have the same bytes.

**The attempt.** [This patch](ruling-showed-an-envelope.patch) stops taking that word, so that a small difference is published only if the outcome can depend on it. The marked test then passes. But the guide's own recount is refused, in which a board gives a contested ballot from the box to "yes". It has the same form as the marked test's. `TestPaper` and three tests of `canvass` fail, each with a true count that can no longer be filed. That trades a promise on which every result rests for a guard against officials who have opened the envelope, and who can tell anybody what it said.

**Checked.** A model that had not written this argument looked for a fix, and found none. Holding a count back until its contested ballots are ruled on does not help, since officials can call any later envelope a ballot that had stuck to another. Rounding or noise would hide the choice, and end exact totals. So the known issue is now a limit in the guarantees, and `canvass.TestOneMoreBallotIsShownOnlyOnTheOfficialsWordThatItWasMiscounted` tests what does hold.
