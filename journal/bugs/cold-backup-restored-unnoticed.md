# A cold backup was restored unnoticed

**Found by** a model that tested the rule for orderly stops on real processes. The bug was never released.

**How it showed.** A town had left out its parent as a witness. It was stopped for a backup just as its leader wrote a list to take the parent back, and went on without that list. Restored, it believed the parent, which knew nothing, and went on without a batch.

**Cause.** A start after an orderly stop went by the lists of the most advanced log. The office may have gone on from any of the disks.

**Fix.** It trusts no office that one of the last three lists of any disk leaves out.
The same model then found a second way. A replica that was cut off learnt a later term from a witness before it was stopped, so that term excused the restore. Only the last entry's term is now excused, or the next if a majority had reached it.

**Tests.** `replica.TestTermThatARestingReplicaHadOnlyHeardOfIsNoExcuse` and `replica.TestRestTrustsNoOfficeThatAnyDiskLeavesOut`.
