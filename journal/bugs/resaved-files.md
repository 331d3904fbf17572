# A poll book or `letters.csv` that was saved again meant something else

**Found by** a check with files as people save them, on the real commands, which a model ran on 0.7.0.

**How it showed.** With two columns sorted alone, `cancel` ended another resident's vote, and letters had live codes under wrong addresses. Postcodes lost their zeros.

**Cause.** Nothing tied a row's cells together.

**Fix.** The poll book has two more columns: a check value of its own row, and one of that resident's line of the letters. They are ten consonants, which no spreadsheet takes for a number or a date. The second is not in `letters.csv`, so that mail merges find their columns where they were. Older poll books have neither, and are read as before. `list` also refuses one poll book given twice.

**Test.** `letters.TestFilesThatWereSavedAgainMeanTheSameOrAreRefused`.
