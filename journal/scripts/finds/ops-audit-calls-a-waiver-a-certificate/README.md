# The audit of an archive says "with certificate 1" of a result that was never certified (rank 3)

**Promise.** T26. An earlier check saw this once, as a lead.

**Steps.** C is recorded as failed, and B's three unopened ballots could turn 11 to 10. `certify --reason` files a waiver, and says that "nothing was certified". `audit ARCHIVE` ends with "The result of rail is as of filing 2 at LV, with certificate 1. That office has nothing later", and its JSON has `as_of[].certificates` = 1. A later true first certificate would be called number 2.

**Cause.** `auditor.date` (audit/dated.go) counts every filing that is no return. It must pass over `IsWaiver()`.

**Control.** With a wide margin the same command makes a true certificate. Shown 2 of 2 times.
