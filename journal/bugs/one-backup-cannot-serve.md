# One sealed backup, or a prompt one, served nothing

**Found by** a model that followed the guide to backups on real processes.

**How it showed.** With one directory left, a replica said that it served its seals, and answered "not sealed yet". A copy made within a second of the last seal said that its disks were old.

**Cause.** It gathered a majority's signatures anew, which empty disks do not give. And effects waited a second to be written.

**Fix.** It takes the signatures from `proofs`, which now has checkpoints too. A finished office writes its effects at once. A backup still needs `effects`, since only that file shows which entries have counted, and its peers must be started, if only on empty disks.

**Test.** `TestOneBackupMadeJustAfterTheLastSealServesIt`.
