# The audit of a part gave paper figures that did not count

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town's recount was handed in at the district and certified, with 30 to 10. The audit of its province passed with 10 to 30, and no note.

**Cause.** It added up the province's own book. That has no return which was handed in above it, and no certificate. So it also counted returns that came after the certificate.

**Fix.** Every audit takes its paper figures from the district's book, as the results do. If that cannot be read, it gives the part's own and says so. It does not fail then, since a part decides nothing, and an earlier release's archive of a part must still pass.

**Test.** `TestTheAuditOfAPartCountsTheReturnsThatTheDistrictCounts`. Each of its four cases failed without the fix.

**Cost.** The audit of a part fetches the district's book, with a return for each town.
