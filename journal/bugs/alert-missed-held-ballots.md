# The alert for stranded voters could not fire

**Found by** a model that had not written the code, by comparing documents.

**Cause.** `AboutToStrandVoters` went by the length of the line, and since 0.9.0 a lone voter lodges and leaves.

**Fix.** Towns export `ballots_held` and `opens_timestamp_seconds`, and the alert has the monitor's rule.

**Test.** deploy/alerts_test.yml and `server.TestATownShowsItsHeldBallotsAndItsOpeningTime` fail without the fix.

**Cost.** Operators must install the rules again.
