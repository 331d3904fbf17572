# An option was taken for a field

**Found by** a model that had not written the code, by reading.

**How it showed.** An option called `town` or `registered` could not be returned, or took that column's figure.

**Cause.** Options and fields shared their names.

**Fix.** Such an option's column is `count` and its name.

**Cost.** None that is known.

**Test.** `canvass.TestAnOptionWithTheNameOfAFieldIsNotTakenForIt`.
