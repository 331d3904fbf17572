# A leader left out keepers that only it could not reach

**Found by** the [storms of broken routes](../broken-routes.md), in 3 of 2,000.

**How it showed.** A leader had no route to one replica of some keeper offices, and left those out. Then it was cut off. Its successor reached a majority of every keeper office, but those majorities included the keepers that were left out. It could not be elected.

**Cause.** A keeper that is left out counts again only once the office can write, since a reading may skip it. That rule is needed. But the leader went by its own routes alone.

**Fix.** Before it leaves out a single keeper, a leader asks its followers. It keeps any that one of them reaches. Their word can only keep a keeper listed, which is always safe. See `replica/sounding.go`.

**Cost.** The question goes out after a second of silence, so a dead keeper is left out about as soon as before. A leader that is new may take 0.4 s and a heartbeat longer. While a follower vouches for a keeper, each heartbeat costs a few more small messages. A lying follower can keep a dead keeper listed, and so make a later start wait for it. A keeper that takes over a second to answer gets no follower's word.

**Test.** `replica.TestLeaderLeavesOutNoKeeperThatAFollowerReaches`.
