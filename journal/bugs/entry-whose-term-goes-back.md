# A follower stored an entry whose term went backwards

**Found by** a model that had not written the code, in the simulator.

**How it showed.** In a storm with a lying leader, an honest replica could no longer load its own log.

**Cause.** `CheckEntry` took any true mandate for the start of a term, even that of an earlier one.

**Fix.** It refuses a term before that of the log's end.

**Cost.** None.

**Tests.** `witness.TestTermsOfALogNeverGoBack`.
