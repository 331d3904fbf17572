# A town paces the copy of the very replica that it waits for, and saves nothing

**Rank 2, new since 0.11.0 (7f25a256).** It breaks r/network's "Elections and a refill that the office needs are never held back", and "An office goes on": all its replicas run, with one keeper office in full and a majority of a second (storage#Keepers). Near a close, the stall would run into the hard stop.

1. A has the keepers B, C and LV. B/2 is off. A/2 is off too while A's log grows to 15 MB.
2. A/2 starts again. Its line has 10 Mbit/s, and other traffic keeps about 0.2 s of packets in its queue. So its copy of the log is paced, as is meant, and A serves.
3. The keeper office C fails. An entry, and so the list that would leave C out, can now count only on the light path, which takes **all three** replicas.

A/2 still gets one piece every 8 s, about 2 kB/s, so the copy would take about two hours. A saves nothing for as long as the queue lasts. Its status says "a replica is missing ... Bring back either", although that replica runs.

Cause: `canBeSpared` in `internal/node/replica/refill.go` asks only whether the peers are a sure majority, and not whether their keepers allow the strict path. The leader says so already, as `needDepth` in `lacks`.
By reading, `canSpareFollower` has the same gap, and so has `leave-out`, whose order needs all replicas ("a dead one may start on an empty disk"). `HOW=cut` tries the follower, which in one run was not held back.

| Run | A saves again |
| --- | --- |
| d73d09d2, three times | Not in 60 s. A/2 gained under 0.3 MB of the 14 that it lacked. It saved 17 s after the queue had ended |
| `CONTROL=1`: no other traffic | After 25 s |
| `CONTROL=majority`: the same queue, and A/1 fails in place of C, so that the pacing is lifted | After 44 s |
| 0.11.0, with the queue | After 19 s |
