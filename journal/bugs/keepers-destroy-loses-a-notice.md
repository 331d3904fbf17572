# A town's keepers destroyed their secrets before its notice was archived

**Found by** a model that had not written the code, on separate processes.

**How it showed.** With an archive from before a voter's notice, `secrets destroy` refused at her town and went ahead at its three keepers. The town could then never be ready or rebuilt again.

**Cause.** A keeper cannot read its copy, and nothing said how old the archive was.

**Fix.** `archive` notes up to which entry of each town's log it has all notices, by the replicas' status. A keeper refuses if its copy has a later entry of a size that notices can have. Asking the town instead would not do, since it is stopped by then.

**Left.** An archive without that note passes, as one of 0.9.0 or one without the town's seal. So does a replica that was stopped before the entry reached it. That is *keeper-destroys-an-unarchived-notice*, and `TestAKeepersSecretsStayIfTheArchiveDoesNotNoteItsReach` is marked for the first case. No fix was built: to search the whole copy would refuse complete archives too, and a town that has failed or destroyed its secrets can give no new note.

**Cost.** One more request to each town's replicas, and an empty, unsigned file in the archive. One in a hundred sizes fits, so another late entry can ask for a new archive too.

**Test.** `TestAKeepersSecretsStayWhileTheArchiveLacksANotice`, which fails without the fix.
