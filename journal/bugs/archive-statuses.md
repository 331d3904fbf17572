# `archive` called damage whole, and the verifiers exited differently

**Found by** a check of the public tools on real processes, which a model ran on 0.7.0.

**How it showed.** With an empty file in the archive and its holder down, `archive` exited with 0. Killed at its start, it never resumed. The second verifier gave 1 for another manifest, and 0 for a report that it could not write.

**Cause.** The mirror forgot that its own copy was bad once the server had failed too. A draft made the directory look foreign. `console.log` drops errors.

**Fix.** The mirror returns the damage if it cannot mend it. Drafts are passed over. The verifier has the audit's statuses, also for a directory in a file's place.

**Test.** `audit.TestADamagedFileThatCannotBeFetchedAgainIsAFinding`, `TestADownloadThatWasKilledAtItsStartResumes`, and `verifier/test/rehearsal.test.js`.

A later check of the voter's tools, which a model ran, found that `verify` and `results` shared the audit's status 2 for another vote's archive, which to a voter means "not counted". They exit with 1 (`referendum.TestAnArchiveOfAnotherVoteIsAWrongFileToAllButTheAudit`).
