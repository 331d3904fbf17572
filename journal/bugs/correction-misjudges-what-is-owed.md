# A correction gave a second ballot, or took questions from paper voters

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A paper voter had no vote on a question that the correction added to her town, or at a town to which she moved later. If her new town was down during the import, she lost its questions in silence. If her two towns were merged, she was handed a second ballot.

**Cause.** Our own earlier fix listed what was owed, from the first vote's questions. Of two rows of one resident, the last won. A silent office was taken to have given every ballot.

**Fix.** The poll book lists what she has had, from the row with her first ballot, and all else is owed. The import refuses her while an office on her way is silent.

**Cost.** The import also waits for a paper voter's new town.

**Tests.** `correction.TestAMoverWhoComesBackIsOwedNoSecondBallot`, `TestAMoverWithPaperInTwoTownsIsOnOneRollAndIsOwedTheRest` and `clerk.TestAPaperKeyGetsOnlyWhatItIsOwed`. Each fails without the fix.
