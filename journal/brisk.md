# Replacing a silent leader in 0.45 s

## The problem

A paused or cut-off leader says nothing, and its followers waited 1.5 s for it. [silence.md](silence.md) had found a shorter wait of little use, because voters and reruns were as slow.
With one round they are not. And [failover.md](failover.md) had rejected short timers for their idle CPU and their needless elections.

## The roofline

| leg, at `silence.json`'s links | least | now |
| --- | --- | --- |
| Noticing the leader | A beat, and one packet that TCP sends again: 0.1 + 0.2 s | 0.4 s |
| Electing, and the first entry, with a replica missing | Three round trips in the office, two to the witnesses, four syncs: 52 ms and the syncs | The same, and 4 ms |
| A voter noticing its silent door | The same as the first, and its own jitter | 0.8 s |
| Dialling another door | Three of its round trips: up to 0.6 s | The same |
| The rerun | Two of the batch's slowest round trips, and the commit: about 0.5 s | 0.35 to 0.6 s |

The first two run beside the next two, so an election under 0.8 s is hidden from the voters of the silent door. Those of the other doors gain all of it.
`timing.TestFailoverBudget` asserts the sum.

## What we built

A leader that has proposed an entry in the last 3 s is *brisk*. It sends a sign of life every 100 ms, and says in each message that it will. Its followers then give it up after 0.4 s. Since 0.9.0 it is [every 125 ms](wake-ups.md).
An idle office is as before. The sign is not Raft's heartbeat: that needs an answer, and Raft counts its check of the quorum in heartbeats, so a leader would step down after 0.5 s.

A fixed 0.4 s would unseat leaders on a crowded machine. So a follower adds twice the most that a sign has lately been late, and forgets half of that every 15 s. A leader that was
given up for nothing teaches that too, when it is next heard. In the simulator, with 2,000 stalls of a random replica of a busy office:

| mean stall | elections, at 1.5 s | at a fixed 0.4 s | at 0.4 s and lateness |
| --- | --- | --- | --- |
| 50 ms | 0 | 2 | 0 |
| 100 ms | 0 | 24 | 0 |
| 200 ms | 1 | 122 | 2 |

The price is that a real failure on such a machine takes longer to notice: 0.9 s in one rehearsal on a machine with four times more work than cores.

## What it gains by itself

`silence.json`, cut to 45 s of arrivals with faults of 6 s, at 9ec24f3, on an idle 32-core AMD EPYC VM. The two builds differ only in the 0.4 s, so both send the signs of life. They ran in turn, on the seeds 7101 to 7103.

| | 1.5 s | brisk |
| --- | --- | --- |
| `service_faulted_s` p99 | 2.67, 2.72, 2.65 | 2.20, 2.22, 2.10 |
| Its longest | 3.53, 3.54, 3.48 | 2.61, 2.81, 2.79 |
| `service_s` p99 | 1.16, 1.16, 1.08 | 1.15, 1.12, 1.13 |
| Voters who timed out | 1, 0, 3 | 0, 6, 10 |

**That misses the target of 2 s.** In a smaller run, nearly all of the slowest had sat at the silent door itself, so what is left is the voter's leg. We did not find out why more voters timed out.
We did not measure the CPU of the signs by themselves. On a crowded machine an office's first 30 idle seconds cost its leader 0.30 to 0.35% of a core, against 0.28 to 0.29% in 0.6.0, with every other change of the release.

## The first campaign

[witnesses.md](witnesses.md) had blamed a tail in `TestFailover` on the witnesses' syncs. It came from the first follower campaigning before the others had heard of the broken link. It now waits 4 ms.
A killed leader's successor, in ms, over 1,000 simulated seeds with three and five replicas:

| one way | at once: median, p99, worst | after 4 ms |
| --- | --- | --- |
| Up to 3 ms | 28, 58, 364 | 31, 39, 41 |
| 2 to 2.5 ms | 30, 56, 64 | 34, 40, 41 |
| 10 to 12.5 ms | 130, 181, 634 | 134, 160, 564 |

So the test has its limit of 60 ms again, with no exception. Replicas that are 20 ms apart still split a vote now and then.

## A slow disk

A leader stepped aside only in a write of over 3 s, so syncs of 2.8 s gave a p99 of 11.6 s beside two healthy followers. A lower limit alone would only move the cliff, and a very low one would make
every hiccup an election. So there are two: one write of 1.5 s, or three in a row of 0.3 s, and in both cases the followers must be four times as fast. `TestSlowDisksCauseNoStormOfElections` used to demand
that a leader with syncs of 1 to 2.5 s stay, and now demands that it go. This was tested only in the simulator.
