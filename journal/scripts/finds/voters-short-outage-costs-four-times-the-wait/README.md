# Voters come back much later from a short outage (rank 3, new since 0.11.0)

**Promise.** Issue 74: "Short outages keep today's times", and a town that lost its majority serves again within 10 s.

Seconds from when an idle town of three replicas has a leader again until the last of twelve voters has her receipt, with the default last call:

| Outage | 0.11.0 | Now |
| --- | --- | --- |
| The leader is killed, or paused (from the fault) | 1.1, 2.1 | 1.0, 2.2 |
| All, 3 s | 2.1 | 1.5 |
| Two replicas, 6 s | 1.6 | 5.9 |
| All, 6 s | 1.7 | 7.4 |
| All, 12 s, and one stays dead | 2.8 | 10.7 |
| All, 30 s, and one stays dead | 3.3 | 48.6; **the first voter after 24.7** |

**Cause.** `voter/pace.go` `next`: after 5 s each dial is followed by a pause as long as the search, even if it was refused at once, and a dead door costs a second such pause. The control has outages of 2 s.
