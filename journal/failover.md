# Fast failover, against idle cost and needless elections

Superseded in part: [brisk](brisk.md) has a busy office notice a silent leader sooner, and a slow disk too.

## The problem

A voter whose leader dies should be served within 8 s, and a total should wait no more than 5 s for it.
But 5,859 replicas are idle most of the time, may each use 0.2% of a core, and share machines that can
hold a process up. A needless election is not free: it voids every run under way, and their voters join
again.

## The two designs

- **Short timers**, Raft's usual way: a heartbeat every 50 ms, and an election after 250 ms of silence.
  Added behind the build tag `brisk` in commit 7ae9edb, and removed in 81e1afb.
- **Slow timers and broken links**: a heartbeat every 500 ms, and an election after 1.5 s of silence, or at
  once when the link to the leader breaks. The kernel closes a dead process's sockets, so that is the
  common failure.

Both use pre-votes, so a majority must have lost the leader.

## Measured

`go run ./internal/lab/benchmark failover`, with and without `-tags brisk`, on the replica of 7ae9edb. Each is
one run of three real processes with TLS and syncing, a core each, on a 32-core Xeon 2.8 GHz VM that was
busy with other work. The two ran side by side. A failover ends when a surviving replica has applied the
new leader's first entry, and is polled every 10 ms.

| | short timers | slow timers and broken links |
| --- | --- | --- |
| Idle leader, share of a core over 30 s | 1.20% | 0.20% |
| Idle followers | 0.69%, 0.73% | 0.13%, 0.14% |
| Killed leader replaced, median and range of 10 | 251 ms (215 to 260) | 15 ms (14 to 17) |
| Paused leader replaced | 225 ms (208 to 238) | 1,174 ms (1,025 to 1,401) |
| Elections in 78 stalls of a random replica, 200 ms on average | 8 | 0 |

Slow timers won. They lose only when a leader falls silent with its links intact, by a pause, a cut or a
loss of power, and that second fits the targets. Short timers would keep about 51 cores busy across an idle
federation, against 9.

The stalls are made with SIGSTOP and only stand in for a crowded machine. We also ran town.json under each
design, both at once on one shared core. Neither held a needless election, and both rehearsals failed
because their voters starved, so that run settles nothing.

## A rarer heartbeat when idle

That left an idle leader at the limit of 0.2%. Its main thread woke ten times a second, at about 150 µs a time, so
only fewer wakes could help.

We first tried a heartbeat every 700 ms at all times, the rarest that lets one be lost in 1.5 s. The leader fell from
0.21% to 0.17%, in one run of each. But 78 stalls then caused an election where they had caused none, and two
simulated tests of faults missed their time limits. So the leader slows down only after 15 s without an entry.

`go run ./internal/lab/benchmark failover --for 120s`, five runs of each side by side on the same VM:

| | always 500 ms | 700 ms when idle |
| --- | --- | --- |
| Idle leader, median and range | 0.17% (0.15 to 0.19) | 0.14% (0.13 to 0.15) |
| The same over the first 30 s only | 0.16% (0.14 to 0.18) | 0.15% (0.14 to 0.18) |

Runs made alone read higher and vary more: 0.18% to 0.21% before, and 0.18% in one run of 60 s after. In that pair of runs a
killed leader was replaced in 16 and 15 ms, a paused one in 1,306 and 1,255 ms, and 142 stalls caused no election in either.
A trace showed one cause of the spread. Two replicas that dial each other at once keep both connections, and each then carries a
sign of life every second.

## A disk that hangs

Syncs run beside the turns, so a leader whose disk hangs goes on sending heartbeats. Its followers even commit its
entries. But it applies none, so no run ends and no bundle that it took gets receipts.

| option | why not |
| --- | --- |
| Stop the process after a timeout | A restarted replica needs all its peers, and its own disk. A common slowness would stop every replica |
| Step down after a timeout | If all disks are slow, each new leader does the same |
| Raft's transfer of leadership | It needs forced votes, which get round the followers' rule of helping no rival |
| Step aside when the peers' disks are four times as fast | Chosen. Each message says how slow its sender's disk is, so it needs none of its own |

Followers treat a leader that says it is aside as one whose link broke. In the simulator a successor leads within 3.6 s
of the first stuck write. With a disk hung for good in the middle of a vote, the slowest voter who was not held
back for the final batch took 5.1 to 6.5 s over six seeds
(`go test ./internal/lab/simulation -v -run WhileADiskHangs`). We did not make a real disk hang.

## What we found on the way

- **Raft's own election timer cannot be used.** It draws from crypto/rand, so no simulation would replay,
  and it makes every follower tick. Only a leader ticks here. A follower has one timer, and calls
  `ForgetLeader` and `Campaign` itself.
- **Followers learn of a broken link at almost the same moment**, which invites a split vote. They start
  20 ms apart, and of two with equal logs the lower number goes first. With five replicas that was not
  enough: the first request came just before the others had given up the leader, was ignored, and its retry
  met the second follower's. `TestFailover` showed it. A follower now keeps such a request, and answers it
  when it gives up the leader itself.
- **A follower that was held up itself** wakes with its timer overdue and the leader's heartbeats unread.
  It waits 200 ms more, once.
