# In a vote under manifest 5, a replica that is upgraded from 0.11.0 never rejoins, and cannot go back (rank 2)

The same bug as core-rolling-upgrade-splits-a-manifest-5-office; this script adds the way back.

**Promise.** U14 (releases with one link version work together), U16, U6; guides/upgrade.md. Shown on 2b6b4e6e, whose link version is still 3.

**Steps.** 0.10.0 freezes a vote, and 0.11.0 runs it. `may-stop` allows host 0, which gets the new program. All its replicas stay at 503 for good, so `may-stop --wait` never allows host 1. With 0.11.0 put back they still stay out. One more dead replica then stops the town. No fault is needed.

**Cause.** `adopt` (replica/recovery.go) stores the term `FirstTerm()` = 2^52 + term. 0.11.0's `lastTerm` is about 2^50.7, so the peers drop all that it sends, also after the way back. Stopping all servers first works. A new link version ends the first half, but there is still no way back for such a disk, and the changelog should say so.

**Control.** The same steps under manifest 6 pass.
