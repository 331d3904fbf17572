# A resumed archive accused an honest district

**Found by** models that had not written the code, on real processes of 0.9.0.

**How it showed.** A town made a recount between two runs of `archive`, and was down at the second. That exited with 0, and the audit found that the district "counts a return of A which A does not have".

**Cause.** Both recounts assumed that a lower book had been read after the one above.

**Fix.** The download exits with 3. In an archive, a book contradicts a return that it lacks only if it has that town's return of the same or a later number. A forger gains nothing, since only the top's book is owed at all.

**Cost.** Such a download must be run again.

**Test.** `audit.TestATownsOlderBookInAResumedArchiveAccusesNobody`.

[Older late orders](older-late-orders-accused-a-town.md) did the same.
