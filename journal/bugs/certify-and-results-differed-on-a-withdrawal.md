# `certify` and the results differed on a withdrawn vote

**Found by** a model that had not written the code, with random counts on separate processes.

**How it showed.** One town had withdrawn. `certify` said "the vote was withdrawn" while other towns merely owed returns. In another count it had unopened ballots opened, although the results rightly said that there could be no outcome.

**Cause.** `certify` judged as if nothing more could come. A small count was taken if it turned any supposed case, even if no case made the outcome safe.

**Fix.** Both go by the same rule as the results.

**Cost.** None.

**Test.** `record.TestRandomCountsAgreeWithAPlainModel` holds each refusal against the results. The second part takes a tie-break, and has `TestNoBallotIsOpenedForAVoidTieBreak`. Both fail without the fix.
