# An office had one state in a list, and another on its own page

**Found by** a check of the results in a browser, which a model ran on 0.7.0.

**How it showed.** A town that sealed after it was recorded as failed was `excluded` in its own result, and `failed` in its parent's. A silent town was `unknown` and `not_sealed`, although it may have sealed.

**Cause.** A list took the parent's word, to spare the towns. The parent knows what it counts, and not what its child has.

**Fix.** After the close a list asks each child whose seal the parent lacks, and each failed one, as the child's own page does. The record to sign and the NIST report still leave a late seal out.
A failed office that is silent costs `results`, and a page's first reader, 4 s.

**Test.** `results.TestAnOfficeHasOneStateInItsOwnResultAndInItsParents` and `TestALateSealIsInNoFigureOfTheOfficeAbove`. `TestALateSealIsNotCountedBecauseItsProvinceIsDown` had wanted `failed` in the list, and now wants `excluded`.
