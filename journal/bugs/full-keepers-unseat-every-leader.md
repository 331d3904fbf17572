# Keepers without room made an office change leaders without end

**Found by** a model that had not written the code, on real processes.

**How it showed.** The town went through a term every 2 s, and called its keepers silent.

**Cause.** The leader counted a keeper that takes no entries as silent, and its peers counted the same answer as reaching it.

**Fix.** Neither counts it. The status says that those disks are full or failing.

**Cost.** None that is known.

**Tests.** `replica.TestLeaderStaysAndSaysThatItsKeepersAreFull`.
