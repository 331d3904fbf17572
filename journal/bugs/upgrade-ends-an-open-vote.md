# An upgrade ended an open vote of an older release

**Found by** a model that had not written the code, in the changelog.

**How it showed.** A server of 0.9.0 started on a vote of 0.8.0, took no voter for it, and wrote disks that 0.8.0 cannot open.

**Cause.** Only the changelog stood in the way.

**Fix.** `serve` refuses such a vote until its last hard stop, before it opens the data. A vote of 0.9.0 goes on taking voters.

**What failed.** The first fix went by the manifest alone, so an upgrade still ended an extended vote. It now reads the extensions in the replica's log too. Letting a sealed office start earlier was rejected, since it may be the keeper of a town in its overtime.

**Cost.** Such a vote's servers wait for the hard stop, and read their log once more at each start. An office that has logged no notice of another's extension does not know of it.

**Test.** `server.TestNoServerStartsOnAnOpenVoteOfAnOlderRelease`, which fails without the fix.
