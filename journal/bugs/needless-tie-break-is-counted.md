# A tie-break that decides nothing can have a few ballots opened

**Found by** a model that had not written the code, on real processes.

**How it showed.** An initiative and its counter-proposal were both certified as rejected. The tie-break stood at 21 to 19, with two unopened ballots in a village. `certify` had those counted, and the district published 2 to 0.

**Cause.** Each question has its own book, and a certificate states that question's outcome. The rule for small counts judges by that outcome, and never by the group's.

**Fix.** A certificate of version 3 can give a tie-break the outcome `not_needed`, and `return` refuses to open its ballots once a text has failed. [undecided](../undecided.md#a-tie-break-that-decides-nothing) says why that certificate needs no link to the other two, as we had first thought.

**Test.** `record.TestNoBallotIsOpenedForATieBreakBetweenRejectedTexts` and `canvass.TestATieBreakIsOpenedOnlyIfBothTextsPass`.
