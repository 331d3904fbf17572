# The CPU of many small offices

## The problem

CI refused e81d3554. On six cores there, `checks/shared` and `checks/shared-standstill` served 92.3% and 93.4% of their voters, against a floor of 95%.
On the development machine both served everyone. The aim was to pass both on three of its cores, with the scenarios unchanged. **That aim was missed.**

## Where the time went

This is one run of `checks/shared` at e81d3554 on six cores, under `perf record -g` at 249 Hz. It took 79 s and 282 CPU-seconds, of which 258 were sampled.

| | CPU-seconds |
| --- | --- |
| **60 replicas** | **174** |
| reading links, with the turns that follow | 27 |
| Go's monitor thread | 22 |
| the pipes through which the rehearsal applied faults | 19 |
| Go's scheduler | 16 |
| answering HTTP, nearly all for the observers | 14 |
| writes and syncs: witnesses' notes; the log | 7.5; 3.6 |
| writing to links | 8 |
| TLS handshakes | 8 |
| growing stacks | 6 |
| marking garbage | 5 |
| all background cryptography, with the mixes and their proofs | 6 |
| **5,821 simulated voters** | **56** |
| drafts for a first run; for a rerun | 8.7; 9.1 |
| connections | 14 |
| **the rehearsal's own process,** mostly observers with 1,200 requests a second | **27** |

The mixes were the first suspect, and cost about 1% of the whole. Messages and wake-ups are most of it. Once the voters had gone, the watched replicas still took 0.6 cores.

The replicas' cryptography, signatures, handshakes and syncs add up to about 35 s. That is a rough floor for this protocol, and they took five times as much.

## What changed

The machine was shared, and its speed changed between runs: the same start-up code took 1.0 s in the first profile and 1.8 s in the second.
So the totals of two runs cannot be compared, and no change was timed alone. The table gives the part of the profile that each change aims at.
The second profile is e81d3554 with the first four changes, on cores that other work used too.

| change | part | before | after, at about half the speed |
| --- | --- | --- | --- |
| Bytes pass straight through a rehearsed replica's socket between faults | the pipes' goroutines | 19 s | none; about half of it was system calls, which the links now make |
| An observer sends a round's questions together | the rehearsal's process | 27 s | 17 s |
| Goroutines that write and take turns are kept (`internal/base/crew`) | growing stacks | 6.3 s | 3.1 s |
| A calm replica collects every 10 s, if that takes at most 24 MB | marking garbage | 5.1 s | 4.9 s; the median replica's memory rose from 45 to 52 MB |
| A crowd makes its drafts before the vote from 10,000 ballots, and not 20,000 | drafts during the vote | 18 s | not profiled; the work moves, and the rehearsal takes 7 s longer on six cores |
| A rehearsed replica sees its sockets between faults | | | not profiled |

Only the third and fourth make a real replica cheaper. The others take the rehearsal's own cost out of the replicas' way.
The fifth was [undone](earlier-checks.md#the-third-check-of-090), since it eased the scenario. The results below with all six still had it.

The last one ends a difference from real replicas. One that a fault might touch could not look at a ClientHello, or see that a caller had left.
When it was crowded, its peers waited in the lobby with the voters, and it began handshakes with callers who had gone.

## Results

Each row is one run, while other work kept much of the machine busy. All but the first have keepers and pulses.

| build | scenario | cores | served | CPU-seconds |
| --- | --- | --- | --- | --- |
| e81d3554, profiled | shared | 6 | 100% | 282 |
| none of the changes | shared | 3 | 82% | 419 |
| the first four, profiled | shared | 3 | 98.8% | 314 |
| the first four, profiled, beside another rehearsal | shared | 3 | 69% | |
| all six | both, side by side | 3 each | stopped, after totals at 80 to 87 s | |
| all six | shared | 4 | 100% | 296 |
| all six | shared-standstill | 6 | 100.0% | 347 |
| all six | shared-standstill | 4 | 100% | 325 |

The last three shares are those that the suite reports, and the others are of all who arrived. In the last run, 5,795 of 5,821 voted and 26 dropped out.
Those three runs took 137 to 151 s, against 79 s for the first.

### On a quiet machine

`checks/shared` ran on six cores of a machine without AVX-512 IFMA that did nothing else. There were two series, each of three alternating runs of two builds. All served 100%.
The peak is the busiest five seconds by `vmstat`, which resolves a third of a core.

| series | build | CPU-seconds, as the host saw them | cores at the peak | servers' ms for a voter |
| --- | --- | --- | --- | --- |
| 1 | 0.8.0 | 257, 254, 255 | 4.8, 4.5, 4.2 | 15.6, 15.0, 15.1 |
| 1 | e81d3554 | 270, 273, 280 | 5.4, 5.8, 5.4 | 17.8, 18.5, 18.5 |
| 2 | e81d3554 | 267, 282, 270 | 5.4, 5.8, 5.4 | 17.9, 18.9, 18.1 |
| 2 | c59c2b4b: keepers, pulses, and all changes but the fifth | 229, 214, 209 | 4.5, 3.5, 3.5 | 14.2, 12.5, 11.9 |

So e81d3554 had at most a tenth of its cores to spare, and a passing run had not shown that. The fall is of all these changes together, and part of it is the rehearsal's own cost.
With the entries that log who waits, `shared-standstill` then passed once on four cores of the busy development machine.

## What did not settle anything

A timer slack of 1 ms for all processes should slow the monitor thread, which sleeps for 20 µs at a time. Beside the run that served 69%, it served 81%.
Both had collapsed, so that shows little. It was not adopted: Go also sleeps for 3 µs while it steals work, and a busy replica might lose by a longer sleep there.

## What is left

- The monitor thread still takes a tenth of the replicas' CPU. Each sync, accept and close wakes it.
- Some work grows when CPU is short. On three cores, reading `schedstat` took 2.8 s, and attaching the gate's filter 1.4 s.
- Each message of 512 bytes or more between offices is acknowledged at once by a message of its own, which could ride on the answer.
- A voter makes the draft for a rerun even if it then lodges.
- Every turn flushes the whole node, which took 12 s.
