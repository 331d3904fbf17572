# Repeated moves after a correction gave a second vote

**Found by** a model that had not written the code, on separate processes.

**How it showed.** She had paper at the first and the third of three towns. After the correction officials repeated both moves, and she voted online on the third's question too. With paper for one of the second town's two questions, her move was refused.

**Cause.** Only the first destination was held against the poll book, and her departure said nothing of other offices' ballots.

**Fix.** The move of a paper key names every other office's question that she is not owed. Her departure carries those on, as it does any used question.

**Cost.** Such an order has one line `used` for each of those questions.

**Tests.** `ballotbox.TestAPaperKeysDepartureCarriesWhatWasUsedElsewhere` and `clerk.TestAMoverWithPaperInBothTownsGetsTheNewOnesOtherQuestion`. Both fail without the fix.
