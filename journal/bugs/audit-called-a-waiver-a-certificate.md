# The audit called a waiver a certificate

**Found by** a model that had not written the code, on real processes.

**Cause.** The line that dates an archive counted every filing that is no return, and so said "with certificate 1" of a result that was never certified.

**Fix.** It passes over waivers. That costs nothing.

**Test.** `TestTheAuditOfPaperFollowsAWaiverAndASmallCount`.
