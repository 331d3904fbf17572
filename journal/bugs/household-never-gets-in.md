# A household on a slow line did not get in while one replica hung

**Found by** a model that tested the page in Chromium against separate processes.

**How it showed.** Five or six voters opened their page again a minute before the final gathering, on a round trip of 1.5 s, with one replica hung. In three runs of five, one of them was not served.

**Cause.** Two that are mended elsewhere: [dials ran out in the browser's queue](household-slow-failover.md), and [one sound replica was never dialled](third-replica-never-dialled.md).

**Fix.** It needed none of its own. With those two, all six were served in three runs of three.

**Tests.** Theirs.
