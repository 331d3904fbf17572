# Unfinished POSTs shut officials out

**Found by** a model that had not written the code.

**How it showed.** One address began a POST on each of 1,300 connections. `cancel`, `desk scan` and `extend` then failed, as every replica was busy.

**Cause.** A request had its place before its body had come, and kept it.

**Fix.** When all places are taken, a request takes that of the one whose body has been awaited longest. An official's may also take that of a slow reader. A place for bulk is taken only once the body is whole.

**Cost.** At a full office, a slow honest request can lose its place.

**Tests.** `server.TestUnfinishedPostsKeepNobodyOut`, `admission.TestOnlyAnOfficialTakesThePlaceOfASlowReader`.
