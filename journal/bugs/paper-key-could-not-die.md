# A dead paper voter still got her ballots, and they stayed owed

**Found by** a model that had not written the code, on separate processes.

**How it showed.** In a correction, `cancel --cause died` was refused for a resident who was owed ballots, and `--cause paper` then handed them out. Afterwards `voted` and `list paper` still said that she had got none.

**Cause.** A paper key took only two kinds of order. Both commands went by the poll book alone.

**Fix.** Such a key can be cancelled as `died` or `other`, and reinstated. Meanwhile it gets no ballot and no move. It stays registered, since an earlier ballot of hers may be in the box. Both commands ask the office.

**Cost.** `list paper` asks once more for each resident who is owed a ballot. After a move the office shows only that, so the commands then say that they do not know.

**Tests.** `ballotbox.TestADeadResidentsPaperKeyGetsNothingUntilItIsReinstated` and `TestABallotThatWasHandedOutIsNoLongerOwed`. Both fail without the fix.
