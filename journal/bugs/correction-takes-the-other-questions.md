# A correction took all questions from a resident who had paper for one

**Found by** a model that had not written the code.

**How it showed.** She got no letter, and `cancel --cause paper` refused the ballots that she had never had. A mover with paper at her old town lost her new town's own question too.

**Cause.** The final orders did not say for which questions paper was given, and a paper key took no order.

**Fix.** The final orders give the lanes. The new poll book has a column `owed`, with the questions for which no office along her moves gave paper. A paper key takes one order for paper and one for a move. They stand in no sealed log, so neither recount changes.

**Tests.** `TestAPaperKeyGetsOnlyWhatItIsOwed`, `TestAPaperKeyTakesOneOrderForPaperAndOneMove`, `TestFinalOrdersSayInWhichLanesPaperWasGiven`.

**Rejected.** A letter for the other questions needs rights by question on the frozen roll. A letter with a later order for paper lets her vote twice if officials forget that order.

**Cost.** She votes on paper in the rest, and officials must repeat a move. The line `took` of the final orders is now `paper-in`. A question whose id changes in the correction is owed to nobody.
