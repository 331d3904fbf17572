# An admission of 0.9.0 could not be repeated

**Found by** a model that had not written the code, on real processes.

**How it showed.** After an upgrade, `list` and a correction's import told a desk to repeat an `admit` that its poll book lacked. The office refused that.

**Cause.** An office confirms an admission only to [the same sender](two-desks-admit-with-one-spare.md), and those of 0.9.0 have none.

**Fix.** If the letter has been issued, `admit` asks again without a sender. The office confirms that only for such an old admission, and logs nothing. The command adds the row, says that it rests on the officials' word, and says to hand out no letter.

**Cost.** Nobody can check the resident of an old admission, as in 0.9.0. A refusal for an issued letter takes twice as long.

**Test.** `TestAnAdmissionWithoutASenderCanBeRepeated` failed without the fix.
