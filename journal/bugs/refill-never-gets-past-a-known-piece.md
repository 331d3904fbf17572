# A keeper with a long uncounted tail was never refilled by its peers

**Found by** a model that had not written the code, by reading. The simulator confirmed it.

**How it showed.** The keeper fetched the same piece without end, until the office's leader was back.

**Cause and fix.** Those of [an office's own fetch](old-disks-never-catch-up.md): the end of a piece with nothing new now becomes a landmark.

**Cost.** None.

**Tests.** `keeper.TestRefillGetsPastAPieceWithNothingNew` failed without the fix.
