# From a proposal to a majority's signature

## The roofline

Every voter waits for this. With 2 ms each way within an office, a sync of *s* and checks of *c*:

| | path | with *s* = 2 and *c* = 25 ms |
| --- | --- | --- |
| 0.6.0 | Send, sync, acknowledge, commit, check, sign back | 8 + *s* + *c* = 35 ms |
| Now | The checks start as the entry arrives | the more of 8 + *s* and 4 + *c* = 29 ms |
| Now, with the checks on four idle cores | | 10 ms |
| Least | Followers tell each other what they have synced | 6 + *s* = 8 ms |

These are arithmetic. The last 2 ms would take a second way to commit, beside Raft's, for half a percent of a voter's wait. We left them.

## Checking while syncing

A replica used to check committed entries in one batch, and the next batch only after it. Now it starts each entry's checks when the entry comes into its log, up to 16 MiB ahead, each as a job of its own under the host's limit.
The finding travels with the entry and is dropped if that is overwritten; the storms check that.

**By itself that gained nothing, and the new histograms showed why.** A replica with little load has one processor, and Go runs the newest goroutine first. So the write started only after the checks, and a sync seemed to take 6 ms in place of 2.
A job now yields once before it starts. The table has followers' means in ms, from an entry's arrival until it is applied, at four offices of 75 voters a second with the links of `rush.json`. The builds in one row ran
side by side, on a machine with up to four times more work than cores, so only a row can be compared. The checks took about 6 ms.

| seeds | checks after the commit | on arrival | and yielding | and a spare processor |
| --- | --- | --- | --- | --- |
| 4, 5, 6 | 17.8, 19.7, 16.0 | 17.2, 19.8, 15.1 | | |
| 7, 8, 9 | | 20.9, 29.0, 17.5 | 17.7, 24.1, 11.7 | 17.7, 18.6, 10.5 |

A spare processor costs 11 to 14% more CPU, so we left it out. We did not measure the yield at a saturated office, nor the parallel checks at a city's rate.

## The wait for every replica, or six witnesses

A healthy office waits for the slower follower, which costs the difference between two syncs. With a replica missing it waits 20 ms and a sync more. Neither is worth weakening what [witnesses.md](witnesses.md) gives.

The notes were the larger cost. Each is nine messages, nine syncs and nine answers, and a city would send 200 a second from its leader's lock. While every replica keeps up, nobody waits for a note, so a leader now sends
eight at once and then one every 50 ms. That is a tenth as many at 200 entries a second (`TestBusyOfficeSendsFewNotesUnlessItWaitsForThem`); we did not time it. The price: a backup taken in an office's last 50 ms can pass for current, and the first
entry after a follower dies can wait that long.

## Entries apart from everything else

Raft's messages were put first in the queue, but the kernel's buffer behind that queue holds megabytes. We measured a small message's delay beside bulk, with a small program on TLS, over a loopback device held to 1 Gbit/s. The machine was busy.
Each cell is the range of three runs.

| | 26 MB/s of entries: p50, ms | a full link: p50, ms | p99, ms | MB/s | CPU, ms a MB |
| --- | --- | --- | --- | --- | --- |
| One connection, with priority | 0.08 to 0.11 | 34 to 35 | 48 to 51 | 112 to 113 | 4.1 to 4.3 |
| yamux 0.1.2 | 0.17 to 0.18 | 1.0 to 1.1 | 6 to 8 | 90 to 100 | 5.5 to 6.5 |
| yamux, with a window of 4 MiB | 0.16 to 0.18 | 11 | 31 to 32 | 107 | 4.3 to 4.8 |
| **Two connections** | 0.08 to 0.10 | 1.4 to 1.6 | 10 to 12 | 110 to 112 | 4.1 to 4.6 |

So it matters only when a link is full, as when a follower catches up. yamux is as prompt only with its window of 256 KiB, which at a round trip of 4 ms would allow 64 MB/s, and one lost packet holds up all its streams.
Two connections need no library and about twenty lines. All appends take the second, even empty ones, since Raft would answer one that overtook another by sending everything again. A recovery's answers take it too, so it is open before any election.
We did not try QUIC.
