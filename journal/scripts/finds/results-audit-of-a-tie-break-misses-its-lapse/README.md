# `audit --referendum TIE-BREAK` passes a lapsed certificate as in force

Rank 3, no fault. Issue 75: the same result in every form, and what was not read is unknown.

**Steps.** A tie-break is certified as `not_needed`. A recount then carries both texts, and is certified. The results, the whole audit and recount.js say `awaits_paper`, not certified. `audit --referendum which` says "officials have certified the tie-break as not needed" and PASSED, with status 0 and no caveat, live and from an archive.

**Cause.** `Report.endLapsedCertificates` leaves the certificate standing if the texts were not audited, and nothing says that it rests on them.

0.11.0 lets no certificate lapse. The control, which audits all three questions, passes.
