# A second correction lost a town's cancellations

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town's `init` refused a correction whose roll was made without `--corrects`. For the next correction its clerk made the same mistake. The first vote's closing time had passed by then, so `init` took the roll. A dead resident and a paper voter then voted online. 0.9.0 did the same.

**Cause.** An office that had missed a correction recognised the earlier vote only by its open questions.

**Fix.** It also goes by the secrets, which serve only one vote and its corrections.

**Test.** `TestAnOfficeThatMissedACorrectionKeepsItsCancellationsAfterTheFirstClose`.

**Cost.** Such a town can no longer get past the guard by waiting, even if it had no cancellation.
