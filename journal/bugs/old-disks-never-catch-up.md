# An office with a long uncounted tail never finished its fetch

**Found by** a model that had not written the code, on real processes.

**How it showed.** All replicas stayed at "fetching its log from its keepers: at entry 198 of 52".

**Cause.** Landmarks lie at distances that double, so a piece could end before the place where the logs part. The replica dropped it, and asked for the same again.

**Fix.** The end of such a piece becomes a landmark.

**Cost.** None that is known.

**Tests.** `replica.TestFetchGetsPastAPieceWithNothingNew`.
