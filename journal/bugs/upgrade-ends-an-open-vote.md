# An upgrade ended an open vote of an older release

**Found by** a model that had not written the code, in the changelog.

**How it showed.** A server of 0.9.0 started on a vote of 0.8.0, took no voter for it, and wrote disks that 0.8.0 cannot open.

**Cause.** Only the changelog stood in the way.

**Fix.** `serve` refuses such a vote until its last hard stop, before it opens the data. A vote of 0.9.0 goes on taking voters.

**What remains.** It goes by the manifest, so it does not see an extension. Its message says so.

**Test.** `TestNoServerStartsOnAnOpenVoteOfAnOlderRelease`.
