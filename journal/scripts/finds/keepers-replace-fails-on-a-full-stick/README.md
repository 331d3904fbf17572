# `init --replace` fails if the disk with the secrets is full

**Promise.** `NoteReplacement`: a replacement "must not fail for want of a folder that can be written". Rank 3.

**Steps.** Put a replica's secrets on a full disk, and run `init new --replace --secrets stick/replica-2.secrets`. It exits with 1: "write stick/.replicas.served.unfinished-…: no space left on device". The manifest's folder has room, and is not tried.

**Cause.** a5190697: `unwritable` knows only EACCES and EROFS. (Read only: a damaged `replicas.served` stops it too.)

**0.11.0** passes.
