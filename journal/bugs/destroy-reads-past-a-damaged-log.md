# `secrets destroy` took a damaged log for a short one

**Found by** a model that had not written the code, on separate processes.

**How it showed.** It went ahead without a word, although the log could have had a return that the archive lacks.

**Cause.** The reading ended at the first unsound record.

**Fix.** It refuses if the log goes on behind that.

**Cost.** Such a replica must first run beside its peers.

**Tests.** `vault.TestADamagedLogShowsNoArchiveToBeCurrent`, which fails without the fix.
