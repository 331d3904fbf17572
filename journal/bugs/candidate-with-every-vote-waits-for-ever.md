# A candidate that had every vote waited for ever, and named nobody

**Found by** a model that had not written the code, on real processes.

**How it showed.** After a power cut each keeper of a town answered at some time, but never all at once. The town had no leader, and its replicas said that they were ready. In a second script, a candidate that had lost its line kept its sound peers from standing.

**Cause.** `awaitsLastVotes` was also true when no vote was missing, so the candidate never stood again, and its status never counted the election as failed.

**Fix.** It is true only while a vote is missing.

**Tests.** `replica.TestOfficeWhoseCandidateHasEveryVoteNamesTheKeeperThatItWaitsFor`.

**Cost.** None.
