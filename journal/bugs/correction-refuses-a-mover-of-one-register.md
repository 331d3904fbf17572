# A correction refused a register that had a mover at her new town

**Found by** a model that had not written the code.

**How it showed.** The old town's import advised keeping her there, and then neither town gave her a letter.

**Cause.** A move was treated like a death.

**Fix.** The register may have her at the office that her cancellation names. She is then not among those to take off the list.

**Cost.** None that is known.

**Tests.** `TestOneRegisterMayListAMoverOnlyWhereSheWent`.

A second correction refused a mover with paper at either town, since `left-out.csv` did not say why she was left out. It now has a column `why` (`TestTheNextCorrectionKnowsWhoIsOnPaperElsewhere`).
