# One backup of 0.7.0 said that it served its seals, and served none

**Found by** a model that followed the guides to backups and upgrades on real processes.

**How it showed.** Beside two replacements, the replica said "serving only its seals", and answered "not sealed yet" for good.

**Cause.** [One backup](one-backup-cannot-serve.md) serves a majority's signatures from `proofs`. A disk of 0.7.0 has no such file, and empty disks sign nothing.

**Fix.** A replica retires only if it has proofs, or a majority's disks are whole. Otherwise it is not ready, and says that a majority of disks is lost and that an official can vouch for it. It then serves the seals.
It cannot do so by itself, since the other signatures are on no disk that is left.

**Test.** `TestOneBackupWithoutProofsAsksForAnOfficialsWordAndThenServesItsSeal`.
