# Ballots that were lost by an order were said not to matter

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town lost five noes by `--accept-loss`, and 12 to 10 was certified. `could_change` was false in every form. The CSV and the eCH-0252 delivery had no trace of the loss, and the recounts did not name the town.

**Cause.** Only `beyond_doubt` weighed such a town's non-voters, in the results alone.

**Fix.** The one function that counts those who are left out takes every non-voter of such a town as possibly lost, in both recounts. The CSV has the column `losses`, the delivery a named figure, and the recounts give the ids.

**Cost.** A seal above does not say how many of that town have voted, so its whole roll is weighed, up to the non-voters of the district.

**Test.** `web.TestAnAcceptedLossShowsInTheResultsAboveItsTown`.
