# A tie-break that decides nothing can have a few ballots opened

**Found by** a model that had not written the code, on real processes. It is open.

**How it showed.** An initiative and its counter-proposal were both certified as rejected. The tie-break stood at 21 to 19, with two unopened ballots in a village. `certify` had those counted, and the district published 2 to 0.

**Cause.** Each question has its own book, and a certificate states that question's outcome. The rule for small counts judges by that outcome, and never by the group's.

**Why it stays.** We built no fix. A true one is a certificate without an outcome, which is valid only beside the certificates of two other books, and lapses if a recount carries both texts. That is a new format for the offices and both recounts. Leaving the tie-break uncertified is no smaller: the group's `binding`, `certify`, `return`, the monitor, both recounts and `secrets destroy` would each need an exception.

**Test.** `TestNoBallotIsOpenedForATieBreakBetweenRejectedTexts`, marked as *needless-tie-break-is-counted*.
