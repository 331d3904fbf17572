# A log that 0.11.0 had written under an order could not be copied

**Found by** a model that had not written the code, in the stored vote of 0.11.0 and on real processes.

**How it showed.** A replaced replica refused its peers' logs, called both liars, and never started. Under manifest 5, an upgraded replica also moved to a term that 0.11.0 does not believe.

**Cause.** Waivers had been given a new form, and manifest 5 stricter proofs, as if 0.11.0 had never run.

**Fix.** `Judge.mayLackReports` believes in a stored entry what the releases of its manifest wrote, and only manifest 7 demands more. The special first term, 2⁵², is deleted.

**Tests.** `compat.TestEveryReleaseStillOpens` and `keeping.TestProofWithoutReportsIsBelievedOnlyWhereAnEarlierReleaseStoredIt`.

**Cost.** Under manifest 5, and under manifest 6 with two or four keepers, a liar beside an old disk can still write a mandate without reports, as it could under 0.11.0.
