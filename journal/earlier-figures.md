# Earlier figures

Superseded by [performance.md](../docs/performance.md).

The first section is of an early build of 0.11.0, and the second has what that release did not measure again. The next two compare 0.8.0, 0.9.0 and 0.10.0. The two after those are of early builds of 0.9.0, and all the others are of 0.7.0. `two-rounds` is 0.6.0 under the rehearsal of 0.7.0.

| hardware | what |
| --- | --- |
| one machine | An AMD EPYC VM with 32 cores and no AVX-512 IFMA, shared by servers and voters. It ran nothing else, but its host did |
| N machines | AMD EPYC VMs of 8 cores with IFMA, 2 ms or more apart. Their traffic passes through a tunnel, which takes about two cores of a busy one. Their speeds differ by up to a half |

Simulated voters share identical checks, and make their ballots before the opening. The bytes that they send are a real client's.
Simulated browsers take the [times measured in Chromium](../internal/lab/rehearsal/scenario/device.go), times their slowdown.

## The rush at 07396225

This is `rush.json`, with seed 20270111 in every run.
On one machine, 0.10.0 (d08d12f8) and 0.11.0 (07396225) ran in turn, three times each, with no warm-up. Every run is shown, in order.

**0.11.0 is no faster or cheaper than 0.10.0 here, and its total comes about 0.9 s later. The first run of each release failed.**

| | 0.10.0 | 0.11.0 | target |
| --- | --- | --- | --- |
| the rehearsal's checks | **failed**, passed, passed | **failed**, passed, passed | |
| **`service_s.p99`** | never, 1.02, 1.01 s | **never, 1.27, 1.01 s** | 0.9 s in every run, **missed** |
| `service_s.p50` | 60.2, 0.53, 0.52 s | 3.59, 0.56, 0.52 s | |
| `wait_s.p99` | 121, 13.7, 13.7 s | 110, 13.5, 13.4 s | |
| `leave_s.p99` | 121, 9.5, 9.5 s | 109, 9.3, 9.3 s | |
| voted | 73.46, 99.89, 99.89% | 82.06, 99.90, 99.90% | |
| shuffled jointly | 50.6, 90.9, 90.9% | 78.6, 89.5, 89.5% | |
| `total_s` | 33.2, 2.46, 2.76 s | **81.0, 3.39, 3.64 s** | 1.5 s in every run, **missed** |
| all servers' CPU for a voter | 12.8, 6.07, 5.99 ms | **15.1, 6.32, 5.81 ms** | half of 0.10.0's, **missed** |
| the same at the largest office | 6.00, 2.98, 3.05 ms | 5.25, 3.38, 3.23 ms | |
| the machine's load at its peak | 99, 80, 80% | 98, 84, 77% | |
| how long its cores waited for their host, in all | 429, 66, 13 s | 955, 25, 10 s | |

In the two failed runs the host was busy and the machine was saturated, so that the simulated voters themselves lagged by 21 and 13 s at the p99. "Never" means that more than 1% were not served.
The checker listed seven violations for 0.10.0 and six for 0.11.0. Only the first two of each were kept, and those are of punctual voters who were not served. No run counted a voter as `lost`.

In the two runs of 0.11.0 that passed, the last town had logged its close 1.8 s after the closing time, and that town was the largest. The last mix ended at 3.1 and 3.3 s, and all later steps took 0.3 s together.

## Figures that 0.11.0 did not measure again

These are of 0.9.0, at f287149e, unless they name another commit. A busy machine is a few cores with IFMA, beside other work.

**The target of 6,000 voters a second through a leader's death is missed.** In `city-failover.json`, with a machine for each replica (at a4bcd0ef), the office served 2,300 a second and 62% of its voters. That run left 1,017 without an answer, and was not audited.
The machines' tunnel probably could not carry its packets. With larger packets than real lines allow, the office kept up until its leader died, and then ran out of processors.
With one core for each replica (`one-core.json --pin M0001=1`, at 5b6a6fef) an office serves 1,700 a second. A voter costs it 2.1 ms, as in 0.8.0. [The journal](city.md) says what binds.

On one machine, `wide.json` runs 2,004 replicas to an audited total, which takes 20 s (at 8d9ea736).

| work | hardware | measured | target | `go test -run none -benchtime 1x` with |
| --- | --- | --- | --- | --- |
| A first visit with 1,953 offices, at 0.4 and 4 Mbit/s | a busy machine | 19.1 to 19.6 s, and 2.7 to 2.8 s, for 830 kB with `--no-whole-manifest`. Handshakes are not charged. The default fetches 1,432 kB, and took 32.1 and 4.6 s in one run | 20 s and 3 s, **missed** by default | `./internal/web/page -bench Load` |
| The page's server, with its visitors on the same cores | one machine | With `--no-whole-manifest`, 6.1 ms of CPU a visitor, or about 3 ms as static files behind nginx. After 10 s at 3,000 a second the p99 is 6.9 s. At 5,000 it is 20 s, and 1% fail | 5,000 a second, **missed** | `./internal/web/page -bench Arrivals -arrivals N` |
| 50,000 open pages of results | one machine | None failed, with a p99 of 0.27 s | met | `./internal/web -bench OpenPages` |
| A replica's start with ten million made-up ballots, on eight cores | one machine | 6.0, 6.7, 7.2 s and 1.7 to 1.8 GB, with its files cached and no keepers | 5 s, **missed**; 2 GB, met | `./internal/node/municipal/ballotbox -bench City -voters 1000000` |
| The audit of three million ballots, half of them lodged, on eight cores | one machine | 58 s and 350 MB, which makes 10 minutes for 30 million | 15 minutes, met | `./audit -bench Federation -ballots 3000000` |
| Letters for a million residents | a busy machine | 57 CPU-seconds and 189 MB. The benchmark, which is smaller, makes that 64 s | 60 s and 200 MB, just met | `./internal/officials/letters -bench Print` |
| 10,000 cards at a desk | a busy machine | 1.4 s | 10 s, met | `./cmd/referendum -bench Scan` |

`referendum monitor` took 1.7 and 1.8 s during `wide.json`, with 668 offices. With all 1,953 it took 6.3 s after the close and 16 s at the peak, so its target of 3 s is **missed**.

The page's server, the open pages, the first visit, the letters and the cards have new figures in the manual, and so has a replica's start, on three cores. We tried four benchmarks on one machine, at 89c83223, and got none.
The audit's benchmark had not ended at our limit of 200 s, most of which goes to making its archive. That of a replica's start had not ended at our limit of 100 s. Those of the first visit and of nginx printed no result there, which we did not trace.

## The rush in 0.9.0 and 0.10.0

`referendum rehearse scenarios/rush.json --seed N` has 215,000 voters at 2,500 a second. Nine in ten are in a phone's browser, with real links, 2% dropout and one jammer in a thousand.
On one machine, 0.9.0 (5692c01c) and 0.10.0 (829f7cf7) ran in turn, with seed 81421. No run broke a promise.

| | 0.9.0 | 0.10.0 |
| --- | --- | --- |
| all servers' CPU for a voter | 5.09, 4.55, 4.41 ms | 6.96, 6.07, 6.81 ms |
| the same at the largest office | 3.07, 2.92, 2.72 ms | 3.13, 3.04, 3.10 ms |
| p99 of the service, for those who took one run | 0.99, 0.66, 0.70 s | 2.59, 0.83, 1.40 s |
| `wait_s.p99` | 13.7 s in each | 14.0, 13.7, 13.8 s |
| `total_s` | 2.54, 2.49, 3.10 s | **30.9**, 2.69, 3.46 s |
| the machine's load at its peak | 79, 72, 71% | 89, 82, 86% |

Small offices bear the cost, most of it since [each join is logged](bugs/failover-forgets-last-joins.md). The late total came in the busiest run, and was not traced.

0.8.0 and 73d95321 ran likewise, with seeds 81421 to 81423.

| | 0.8.0 | 0.9.0 | target |
| --- | --- | --- | --- |
| **`service_s.p99`** | 4.52, 4.75, 13.1 s | **0.97, 1.18, 0.93 s** | 1.0 s, **met in two runs of three** |
| `service_s.p50` | 0.68, 0.62, 1.39 s | 0.50, 0.51, 0.50 s | 0.50 s, met in the same two |
| `wait_s.p99` | 22.3, 22.4, 26.1 s | 13.7, 13.9, 13.6 s | |
| voted | 99.44, 99.43, 99.35% | 99.90, 99.92, 99.90% | |
| stranded | 53, 62, 78 | 33, 12, 38 | |
| shuffled jointly | all | 90.9, 90.8, 91.1% | 80%, met |
| `total_s` | 1.5, 1.8, 29 s | **2.6, 4.1, 3.1 s** | 1.5 s, **missed** |
| all servers' CPU for a voter | 7.3, 7.3, 7.5 ms | 4.3, 4.2, 3.8 ms | 0.6 of 0.8.0's, met |
| the machine's load at its peak | 88, 86, 90% | 69, 81, 60% | |
| how long its cores waited for their host, in all | 46, 10, 579 s | 27, 150, 35 s | |

Each release's worst run had a busy host. That of 0.8.0 broke a promise, and no other did. On a host that was three times as busy again, an earlier build of this release did not end within 220 s.
At half the rate (4c152159, seeds 81431 to 81433) the p99 was 1.14, 1.17 and 1.03 s, against 6.49, 6.13 and 6.43 s. The machine was 36 to 47% busy, against 66 to 71%. The p99 of the whole wait was 17 s, 99.7% voted, and 84% shuffled jointly.
The total comes later than in 0.8.0, since the last mixes follow the close. [The journal](tail.md) has the floors.

With a patience of 3 s (`rush-patience-3.json`, at b572e809), `steady_wait_s.p99` was 3.66 s and 79% shuffled jointly. The targets are 4.5 s and 65%.

## Silent machines in 0.9.0

`silence.json` ran in the same way, at f287149e, with seeds 81371 to 81373. No run broke a promise.

| | 0.8.0 | 0.9.0 | target |
| --- | --- | --- | --- |
| `service_faulted_s.p99` | 1.53, 1.49, 1.51 s | 1.37, 1.81, 1.33 s | 1.3 s, **missed** |
| the others' p99 | 2.79, 2.92, 2.66 s | 0.70, 0.64, 0.66 s | |
| voted | 99.59, 99.65, 99.66% | 99.92, 99.91, 99.91% | |

## The rush with lodging

On one machine, 0.8.0 and 15dbb322, before the work on speed, ran `referendum rehearse scenarios/rush.json --seed N` in turn, with seeds 81330 to 81332. No run broke a promise.

| | 0.8.0 | 15dbb322 | target |
| --- | --- | --- | --- |
| **`service_s.p99`** | 4.47, 5.95, 4.65 s | **2.11, 1.45, 1.32 s** | 1.0 s, **missed** |
| `service_s.p50` | 0.74, 0.90, 0.67 s | 0.66, 0.61, 0.55 s | 0.50 s, **missed** |
| `wait_s.p99` | 22.6, 22.6, 22.2 s | 13.8, 13.8, 13.9 s | |
| `leave_s.p99` | | 9.7, 9.6, 9.6 s | |
| voted | 99.42, 99.39, 99.41% | 99.89, 99.89, 99.90% | |
| stranded | 90, 61, 54 | 69, 48, 39 | |
| shuffled jointly | all | 91.4, 91.2, 91.3% | 80%, met |
| `total_s` | 1.6, 1.8, 1.7 s | **2.9, 3.8, 3.5 s** | 1.5 s, **missed** |
| all servers' CPU for a voter | 7.4, 7.2, 7.4 ms | 6.5, 6.7, 6.3 ms | 0.6 of 0.8.0's, **missed** |
| the same at the largest office | 3.9, 3.8, 3.9 ms | 4.1, 4.2, 4.2 ms | |
| the machine's load at its peak | 87, 87, 88% | 84, 84, 80% | |
| how long its cores waited for their host, in all | 38, 206, 45 s | 208, 122, 11 s | |

The total comes later than in 0.8.0. The close waits for a punctual voter who has broken off, and the last mixes follow it.

## The rush before AVX2

0.8.0 and f287149e ran in turn on one machine, with seeds 81361 to 81363.

| | 0.8.0 | 0.9.0 | target |
| --- | --- | --- | --- |
| **`service_s.p99`** | collapsed, 5.33, 4.39 s | **0.95, 0.99, 0.96 s** | 1.0 s, met |
| `service_s.p50` | 55, 0.59, 0.59 s | 0.52, 0.52, 0.51 s | 0.50 s, **missed** |
| `wait_s.p99` | 119, 22.3, 22.2 s | 13.9, 13.5, 13.6 s | |
| voted | 79.17, 99.43, 99.44% | 99.90, 99.88, 99.91% | |
| stranded | 53, 89, 104 | 39, 71, 33 | |
| shuffled jointly | all | 91.2, 90.7, 90.7% | 80%, met |
| `total_s` | 33, 1.9, 2.1 s | **2.3, 3.0, 3.7 s** | 1.5 s, **missed** |
| all servers' CPU for a voter | 12.2, 7.1, 7.1 ms | 4.8, 4.9, 4.7 ms | 4.3 ms, **missed** |
| the machine's load at its peak | 98, 85, 86% | 72, 72, 68% | |
| how long its cores waited for their host, in all | 627, 2, 4 s | 17, 13, 3 s | |

The first run of 0.8.0 had a busy host, and broke promises. No other did. On a host that was three times as busy, an earlier build of this release did not end within 220 s.
The p99 has no margin: a03ff12f gave 1.02, 0.98 and 0.99 s on the same seeds. At [half the rate](rush-with-lodging.md#at-half-the-rate) more voters lodge, and it is 1.1 to 1.2 s.
The total comes later than in 0.8.0, since the last mixes follow the close. [The journal](tail.md) has the floors.

## The closing rush

`referendum rehearse scenarios/rush.json --seed N` has 215,000 voters at 2,500 a second. Nine in ten are in a phone's browser, with real links, 2% dropout and one jammer in a thousand.

The first two columns ran in turn, with seeds 9701 to 9703, the second at 1e59fed. The third has seeds 6101 to 6103, at 709882c. No run broke a promise.

| | `two-rounds`, one machine | one machine | 16 machines | target |
| --- | --- | --- | --- | --- |
| **`service_s.p99`** | 2.58, 2.19, 2.30 s | **1.72, 1.54, 1.69 s** | 1.40, 1.50, 1.40 s | 1.1 s, **missed** |
| `service_s.p50` | 1.20, 1.13, 1.11 s | 0.54, 0.54, 0.57 s | 0.53, 0.51, 0.51 s | 0.5 s, **missed** |
| `wait_s.p99` | 20.6, 20.1, 20.1 s | 19.7, 19.5, 19.7 s | 19.6, 19.8, 19.4 s | |
| voted | 99.44, 99.47, 99.43% | 99.40, 99.43, 99.42% | 99.41, 99.43, 99.43% | |
| stranded | 48, 72, 31 | 79, 87, 48 | 72, 75, 83 | no more, **missed** |
| `total_s` | 1.06, 1.79, 0.30 s | 1.38, 1.30, 1.17 s | 0.97, 2.25, 2.06 s | no worse, **missed** |
| all servers' CPU for a voter | 5.7, 5.6, 5.4 ms | 5.1, 4.9, 5.1 ms | | no more, met |
| bytes for each voter; the record | 27 KB; 900 MB | 22 KB; 370 MB | | |
| the audit, ballots a CPU-second | 13,700 to 14,100 | 5,700 to 5,900 | | |

The [model's floor](roofline.md) is a median of 0.44 s and a p99 of 1.01 s. The rest of the tail was that release's last batches, which waited out a lost packet.
With `voters.late` at 0.01, on 14 to 16 machines, the p99 was 2.60 and 2.89 s, against a model of 1.60 s.

## Faults

| scenario | hardware | `service_faulted_s.p99` | the others' p99 | voted |
| --- | --- | --- | --- | --- |
| `silence.json` under `two-rounds` | one machine | 2.97, 3.40, 3.04 s | 1.31, 1.30, 1.34 s | 99.7% |
| `silence.json` | one machine | **1.63, 1.39 s** | 0.96, 0.96 s | 99.7% |
| `silence.json` | 6 machines | 1.97, 1.51, 1.67 s | 0.99, 0.84, 0.89 s | 99.7 to 99.8% |
| `storm.json`, in which whole offices are down for seconds | 12 or 14 machines | 8.2, 8.0, 12.3, 10.3 s | 1.75, 1.93, 2.05, 1.80 s | 99.4% |

No run broke a promise. `wait_s.p99` in `silence.json` is 11.4 to 11.8 s in all.

`molise.json` replays 128,185 real voters. With six machines for servers, three runs gave exactly the published counts. With two, one run of three stranded 8. One machine held to 14 cores gave them exactly too.

Power loss was run once, with 1,000 voters a second on the offices of `silence.json`. Two of the three servers lost power in turn, and then all three for 6 s.
Of 63,466 voters 63,120 voted, and all but one of the rest were dropouts. Nothing was lost. The p99 was 15.3 s with the outages counted in, and the total came 21 s after the close.

## The whole federation

`scenarios/lanvale-rush.json`: 1,953 offices and 5,859 processes on 58 machines, and the voters on 72 more. The median machine was 59% busy at its peak. [rehearsal.md](../docs/reference/rehearsal.md#on-several-machines) has the commands.

| | target | measured | |
| --- | --- | --- | --- |
| ballots a second, for 120 s | 40,000 | 45,300 | met |
| `service_s`, p50 and p99 | p99 1.3 s | 0.54 s, 1.58 s | **missed** |
| `service_faulted_s.p99` | 3 s | 2.84 s | met |
| the federal total, with leaders killed at the close | 3 s | 6.41 s | **missed** |
| voted, of 4,010,600 | | 99.64%, with `wait_s.p99` at 19.7 s. 413 were stranded, and none lost or uncounted | |
| proofs of ballots fetched and checked a second, on kept connections | 20,000 | 638,000 | met |
| the audit, ballots a CPU-second | 20,000, on one machine | 17,200, shared among the machines and with fetching | not run so |

## One large office

These are ramps of `scenarios/city.json`, with two ballots a voter and a machine for each replica and [door](../docs/reference/network.md#added-doors). [The journal](city.md) says what binds.

| machines | voters a second | `service_s.p99` |
| --- | --- | --- |
| 3 replicas | **8,400**, against a target of 12,000 | 1.5 s |
| and 2 doors | 9,700 | 1.4 s |
| and 5 doors | 14,000 | 1.3 s |
| and 8 doors | 23,000 | 1.2 to 1.8 s |

| with the leader killed | voters a second | p99 of the others; of those who met the fault |
| --- | --- | --- |
| `surge.json`, no doors | 7,400 | 5.35 s; 22.2 s |
| `surge.json`, 3 doors | 7,400 | 1.46 s; 5.36 s |
| 5 doors | 12,400 | 1.11 s; 1.82 s |
| `city.json`, 8 doors, not audited | 20,250 | 1.2 s before the kill; up to 30 s after it |

A voter costs such an office 1,370 to 1,720 µs of CPU and 47 to 49 packets. Offered three times what its processors can serve, it served 78% of its capacity in the worst 2 s.
Where its network fills first, it serves 53% at twice its capacity and 20 to 33% at three times, and then [drains its backlog](gate.md).

## A whole day

`go test ./internal/lab/simulation -run '^$' -bench Day -benchtime 1x -timeout 1h` simulates twelve hours at 150 offices. It was last run for 0.6.0, and [the journal](gatherings.md#a-whole-day) has its figures.

## The parts

These ran on a machine with IFMA, beside other work.

| work | measured | command |
| --- | --- | --- |
| the page in Chromium: the join; the answer; the receipts | 3; 10; 9 ms, after 0.25 s before Cast | `go test ./internal/web/page -run none -bench Rush -benchtime 1x` |
| from Cast to "saved", slowed sixfold | 0.62, 0.71, 0.56 s, where a simulated browser takes 0.64 s | the same |
| checking a ballot, with IFMA; without | 16 to 20 µs; 87 to 120 µs | `go test ./elgamal -run none -bench .` |
| the audit of 194,000 ballots, in ballots a CPU-second | 27,000 in 108 MB; about 6,500 without IFMA | `referendum audit ARCHIVE` |
| the second verifier | 270 to 315 | [auditors.md](../docs/auditors.md) |

## The first version

3d8553b ran its own `region.json` once on one machine, whose cores waited 324 s for their host. That scenario has native clients and no distance between replicas, so it is easier than `rush.json`.
`service_s` had a median of 1.77 s and a p99 of 5.09 s, and the whole wait a p99 of 19.8 s. 99.47% voted. The total came after 0.08 s, since nothing had to be mixed or decrypted after the close.
