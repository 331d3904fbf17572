# A town that had not reported was filed as having no ballots

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A formula gave `received` as 0 for a row of empty cells. That was signed as a count, and the results stated an outcome without 100 of 150 ballots.

**Cause.** A row with no ballots received got a count of zeros, whatever its other cells had.

**Fix.** If residents of that town are registered for paper, a sheet must have a figure under every option.

**Cost.** Such a town that truly received nothing must write its zeros.

**Test.** `canvass.TestAnAmbiguousSheetIsRefused`.
