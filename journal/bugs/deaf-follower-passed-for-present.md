# A leader counted on a follower that could not hear it

**Found by** the [storms of broken routes](../broken-routes.md), in 5 of 2,000.

**How it showed.** The route from a leader to one follower was broken, and the way back was not. The leader had also lost some keepers. Its office saved nothing more, and the leader and its other follower said that all was well.

**Cause.** The follower went on asking for votes, so the leader heard it and took it for present. It therefore judged its keepers by the light rule, under which they were enough. But that follower signed no entry, so each needed the strict rule. The leader lacked nothing by its own account, and never handed over.

**Fix.** Every message already says whom its sender hears. A leader now treats a peer that does not hear it as missing. No rule for what counts has changed.

**Cost.** None.

**Test.** `replica.TestLeaderThatHearsADeafFollowerGoesByTheStrictRule`.
