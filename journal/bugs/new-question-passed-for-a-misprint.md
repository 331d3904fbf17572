# A new question passed for a corrected misprint

**Found by** a model that had not written the code, by reading it.

**How it showed.** A correction put a different question under an old id. `freeze` signed that the old one was repeated, so paper voters got no ballot for the new question, and their old ballots stayed good.

**Cause.** A single reworded question needed no line in the plan. A question with the same text and other options needed none either.

**Fix.** That default is deleted. Only a question with the same id, district, text and options needs no line.

**What was not chosen.** To pass a change of one or two letters is still a guess: "zone A" and "zone B" differ by one.

**Cost.** The correction of a misprint needs one line in the plan, which `freeze` prints.

**Tests.** `setup.TestACorrectionSaysWhatBecameOfEachQuestion` and `setup.TestOtherOptionsMayMakeAnotherQuestion`.
