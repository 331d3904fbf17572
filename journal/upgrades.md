# Upgrading a vote that is open

## The problem

A vote is open for weeks, and 0.8.0 could be upgraded only by stopping everything. Nothing showed a replica's release, or when the next one could be stopped. SIGTERM was, to the voters, a crash.
The goal was that upgrades and amendments under load lose no receipt, and have no voter wait over 3 s longer.

## When the next replica may stop

`/healthz` is not enough. An office that lacks a replica needs more of its keepers, and a host that restarts takes a keeper from many other offices. A keeper that was left out meanwhile counts again only after two entries, and stopping another before that can stall an office until that one is back. So the status now names those who are left out, and `may-stop` asks every office that a stop would touch.

The first rehearsal restarted as soon as that allowed, and went through three replicas in 5 s. The same voter then lost three connections in a row, on a machine that was saturated too, and waited 17 s. `may-stop` now also waits until the last replica has run for 5 s.

## What a stop costs

`scenarios/maintenance.json` has 60 voters a second in six towns. All 36 replicas go to a second binary and back, twelve at a time. In between, the largest town's leader gets a new key, the next leader moves to an empty disk at another port, and an official is replaced. None of that excuses a wait.
Each line is one run, on three or four cores of a busy machine. No run lost a receipt or broke a promise.

| Seed | Run | `service_s` p99, max | Voters whose run was repeated | The longest wait in a town, against the calm run, at worst |
| --- | --- | --- | --- | --- |
| 1 | Calm, with no event | 1.06, 1.4 | 0 | |
| 1 | The replica just stops | 2.93, 11.8 | 131 | +1.8 s |
| 1 | It first finishes its runs | 2.05, 10.7 | 112 | +3.3 s |
| 2 | Calm | 0.91, 1.4 | 0 | |
| 2 | It just stops | 3.74, 10.3 | 174 | +1.9 s |
| 2 | It finishes, and hands on patience and forecast | 2.39, 6.5 | 217 | +1.9 s |
| 3 | Calm | 1.09, 1.4 | 0 | |
| 3 | It just stops | 4.56, 9.8 | 116 | +1.6 s |
| 3 | As before, and a replaced key stops it at once | 1.50, 7.1 | 3 | +4.6 s |
| 4 | Calm | 0.87, 1.7 | 0 | |
| 4 | The same | 1.22, 5.0 | 0 | +0.4 s |
| 3 | With all five steps below | 1.21, 2.2 | 0 | +0.6 s |
| 5 | Calm | 0.96, 1.2 | 0 | |
| 5 | With all five steps | 1.36, 2.8 | 85 | +1.4 s |

The last two runs with events meet the goal. Only seed 5 was new to the finished code.

A voter's own wait cannot be compared between two runs. Any event shifts who is in which batch, and that moves a wait by up to the 10 s of patience, either way. `service_s` leaves that out, but for one who waits for a batch and then lodges. Such a voter gave the 5.0 s of seed 4, and was done sooner than a batch would have been.

Each step came from reading the slowest voters' histories:

1. **Finishing the runs** takes at most 1.5 s, in which a leader begins nothing. By itself it made the worst wait longer.
2. **Patience.** A calm leader believes only 2 s of a join's wait, or anyone could start short batches. So voters who were sent on began their 10 s anew. In the simulator their batch came at 19 s in place of 13. A leader now remembers the wait of a voter whose door has gone, and believes those who come within 2 s of its election.
3. **The forecast.** A new leader knew only the arrivals since its election. Eight who happened to come together looked like a rush, and a village that lodges in 0.7 s waited 10 s for a batch. We first blamed the voters who rejoin all at once, but newcomers alone are enough. A leader that is stopped now leaves its last 64 arrivals to its peers. After a crash the old behaviour remains.
4. **A replaced key.** Such a replica starts anew in its process, and tried to finish its runs first, though nobody heard it any more. That held its voters for the whole 1.5 s.
5. **A follower** waited for anyone who had ever sent a ballot, such as a held voter. Its time then ran out just as the next run began, and three voters missed their batch. That is the +4.6 s of seed 3.

We sent no message to hand over the lead. The links close, and the peers [elect another](failover.md) in a few round trips. They now close before the process waits for its background work, which could take seconds.

What remains: a run whose relay stops is void, which cost its voters 0.4 to 1.4 s. A leader whose key is replaced voids its runs. And a voter who is invited in the very moment that its door closes misses that batch, which in a small town can cost up to the patience.

## Keeping releases able to mix

| Check | What it sees | What it misses |
| --- | --- | --- |
| Each release's stored vote | That new code reads old files | The way back, and all messages |
| One vote on two binaries, up and back | Both, for all that an ordinary vote sends and writes | Rare messages. It also needs the other binary, so CI runs it only under two names |
| The pinned layouts | A field that is added, dropped, widened or reordered with another width, and each kind, version and purpose | A change of meaning. It also objects when an encoder is merely split |

We considered a hash of a simulated vote's messages in place of the layouts. Any change of timing would have moved it, so it would have been renewed without a look.
The second check has so far run only with this source under two names, since no earlier release knows version 5.
