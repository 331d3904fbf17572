# A repeated step of a deployment did nothing, and exited with 0

**Found by** a model that had not written the code, on separate processes.

**How it showed.** `deploy keys` wrote entries that still named an official whose key had been removed. `install.sh` kept the empty directory that systemd makes for a lost one.

**Cause.** The first compared an existing entry's hosts and operator, and not its officials. The second asked only whether the path exists.

**Fix.** `deploy keys` refuses, and names the office. The installer fills an empty directory.

**Cost.** None that is known.

**Tests.** `inventory.TestKeysAreNotMadeAgainForOtherOfficials`, `TestTheInstallerFillsAnEmptyDirectory`.
