# A third rival was dropped

**Found by** a model that had not written the code, by reading.

**How it showed.** With returns of one number at three offices, the district kept two. A recount that knew only of those then stood against the later word.

**Cause.** The bound on rivals was for all offices together.

**Fix.** It is for each office that takes returns.

**Cost.** None that is known.

**Test.** `record.TestNoRivalFromAThirdOfficeIsDropped`.
