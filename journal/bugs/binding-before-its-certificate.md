# A result was binding while towns could still change it

**Found by** the model that wrote the returns, and listed as open since then.

**How it showed.** A sealed vote without paper had `binding` true. A town could then return ballots for which nobody was registered, and turn the outcome.

**Cause.** An empty book passed for a closed one. Only a certificate closes it.

**Fix.** In a vote that takes returns, `binding` needs a certificate, for a group too. Until then the outcome's words end with the sentence that it is provisional. Its headline says so only once paper is expected or has come. To refuse such returns instead would lose the ballots of a town that fell back on paper in an outage.

**Test.** `results.TestAResultWithoutPaperIsBindingOnlyOnceItIsCertified` fails without the fix.

**Cost.** A program that waits for `binding` now waits for `certify`, also in a vote without paper.
