# A leader that was cut off once is refilled at 4 kB/s for good, on free links

**Rank 2, new in 7f25a256.** It breaks S5 and S13 (a replica that is behind copies the log), and r/network's "Refills wait", which holds a refill back only for a queue.

Town A's leader loses its network while the log grows by some MB. Then all links are mended. No link has a limit or a queue, and nobody votes any more.
The old leader should catch up in about a second. It gets one piece of 32 KiB every 8 s, and says "catching up with its leader" (503). 16 MB take about an hour, and at a town whose log grows faster than 4 kB/s it never ends. The town has two replicas meanwhile.

Cause: `noteQueues` in replica/refill.go takes `!p.reaches.Has(needRoom)` for "the peer's link has a queue". But `needs()` in handover.go also clears that bit for `isCutOff`, which a leader sets when its keepers are silent, and which only leading again or a leader that lacks something clears.
`copyBudget` reads the same bit, so a wiped replica that copies from such a peer is throttled too (`MODE=wipe`).

`CONTROL=1` cuts off a follower in place of the leader. `MODE=steps` first cuts only the way to the other offices.

At 9e1812b6 it showed in 3 of 3 runs, one of each mode: after 45 s, 15.8 of 16.0 MB, 23.9 of 25.1 MB and 11.1 of 11.7 MB were still missing. The control took 1.6 s for 14 MB. 0.11.0 does not have it, and took 1.4 s.
