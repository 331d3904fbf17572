# After a failover, a town paces the very followers that it needs, and saves nothing

**Rank 2, new in 7f25a256.** It breaks r/network's "Elections, live entries and a refill that the office needs are never held back", S24, and "an office goes on" with a majority.

Town A has five replicas. Two were cut off while the log grew to 9.5 MB. They are back, and an upload fills each one's way out (10 Mbit/s, a queue of up to 0.8 s), so their refills are paced, as is meant. Then the leader is killed. Four of five replicas run.

The new leader needs one of the two for its first entry. Each still gets 32 KiB every 8 s, so the town saves nothing for as long as the queues last, which is up to 40 minutes here. It says "elected, and its first entry has ...".

Cause: `canSpareFollower` in replica/refill.go counts a follower as keeping up if `consent.synced[i] >= panel.told.Index`. Until a term's first entry has a majority, `told` is the claim, whose index is 0. So every follower counts, and each of the two is spared because of the other.
By reading, the same test is also true of a follower that gets heartbeats and no entries, since `told` then stands still too. That would do with three replicas (`MODE=mtu`).

`CONTROL=1` kills a current follower in place of the leader, and the ballots are saved after 14 s. 0.11.0 does not have it: it saves them 22 s after the leader's death, on the same links.

At 9e1812b6: in one run 0 of 10 ballots were saved in 45 s, with the followers at 0.24 of 9.6 MB. In another, where one queue came and went, the stall took about 70 s for 7 MB. With queues of up to 0.4 s it took 24 s for 5.5 MB.
